# `import-redis` missed an eviction for its first connection

**Found by** a model-run test of the fixes for backups.

**How it showed.** A source with 8 KiB free evicted a value of 900 KB when the import connected. The import exited with 0.

**Cause.** The first count of evictions is read through that connection. A run that failed on its first page also lost its count.

**Fix.** The command exits with 2 if the source has evicted keys and has been at its present limit. The server evicts before it runs any command, and gives no time of its
last eviction, so nothing else rules that loss out. A checkpoint of the first page keeps its count.

**Failed attempt.** Also requiring that the source is still three quarters full missed the eviction of one of two values of 3 MB. One key can have any size.

**Test.** `redis.TestImportRedisIsExact`, the cases of a source that was full at the start, and of one large key.

**Cost.** A cache that has evicted at its present limit gives the exit code 2 even if it has evicted nothing for the import, until the limit is raised or its statistics are reset.
