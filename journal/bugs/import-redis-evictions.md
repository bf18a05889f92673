# `import-redis` made its source evict keys

**Found by** the model-run test of backup, restore, import and export.

**How it showed.** A Valkey at 69% of `maxmemory` held 6,000 hashes of 60 KB. The import exited with 0, the source had evicted 2,209 keys, and 599
were in neither store.

**Cause.** A hash or list was assumed to have 1 KiB per element, so 16 connections requested thousands of whole keys at once. Replies count toward
`maxmemory`, and an evicted key looked deleted.

**Fix.** Keys are measured with `MEMORY USAGE`. All connections share a budget of a quarter of the source's free memory, which also limits their
number and the size of a `SCAN`. A key above half of the free memory is read in pieces under `WATCH`. A source that is completely full evicts for any
connection, so the command also compares `evicted_keys`, and exits with 2 if it rose.

**Test.** `redis.TestImportRedisIsExact`, the cases of free memory and of evictions.

**Cost.** One more command per hash or list, which visits every element. A key that is read in pieces and keeps changing is skipped and named. With
all changes to `import-redis`, 50,000 strings and 50,000 small hashes took 7.1 to 7.8 s, against 4.5 to 6.4 s for bddeed1, in three alternating runs on 4
shared cores. From a source with 4 MB free that refused `MEMORY USAGE` they took 38 s, in one run. A completely full source evicted 1,600 of those keys.
