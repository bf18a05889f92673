# Overlapping runs of `import-redis` duplicated list elements

**Found by** a model-run test of the fixes for backups.

**How it showed.** A run was suspended, repeated and resumed. Both exited with 0, and a list of 100,000 elements had about 190,000.

**Cause.** Later parts of a list were plain `RPUSH`es, and nothing locked the checkpoint.

**Fix.** A run locks its checkpoint. For runs on different machines, each later part is conditional on the list's length and last element. Writing by index was rejected,
because the resumed run would truncate the list that the other has completed. Hashes needed [another fix](import-redis-overlapping-hash.md).

**Test.** `redis.TestImportRedisIsExact`, the case of another run's list.

**Cost.** Two reads for each part. A client that changes a list during its import makes the exit code 2. Not measured.
