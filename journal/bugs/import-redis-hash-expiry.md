# `import-redis` lost a hash's expiry behind its first field's

**Found by** a model-run test of the fixes for backups.

**How it showed.** A hash with `EXPIRE`, whose first field had an earlier `HEXPIRE`, had no TTL in the copy. Fields that were added later never expired.

**Cause.** A row has one expiry time, and a hash's is read from its first row.

**Fix.** The first field gets the hash's time. The key is named, and the exit code is 2. An exact copy needs a second time in the row format. Searching the later rows for the
hash's time would make `HSET` unbounded, and would not help if every field expires early.

**Test.** `redis.TestImportRedisIsExact`, the case of a hash's expiry time.

**Cost.** That one field outlives its time, until the hash expires.
