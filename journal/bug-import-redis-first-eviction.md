# `import-redis` missed an eviction for its first connection

**Found by** a model-run test of the fixes for backups.

**How it showed.** A source with 8 KiB free evicted a value of 900 KB when the import connected. The import exited with 0.

**Cause.** The first count of evictions is read through that connection. A run that failed on its first page also lost its count.

**Fix.** The command exits with 2 if the source has evicted keys, has been at its present limit, and is still three quarters full. The server gives no time of its last eviction,
so this is an estimate. It misses a key above a quarter of `maxmemory`. A checkpoint of the first page keeps its count.

**Test.** `redis.TestImportRedisIsExact`, the case of a source that was full at the start.

**Cost.** A full cache gives the exit code 2 even if it has evicted nothing for the import.
