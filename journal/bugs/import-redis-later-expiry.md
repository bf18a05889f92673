# `import-redis` paired a field's value with the expiry time of a later write

**Found by** a model-run test of the fixes for imports.

**How it showed.** A client alternated 2,000 fields between `HSETEX` and `HSET`. In 9 of 10 imports, which exited with 0, permanent fields expired or expiring ones were permanent.

**Cause.** `HPEXPIRETIME` followed the transaction that read the values, and only a removed field counted as a change.

**Fix.** The first read supplies only the names. The values, the fields' times, the hash's time and its length are read under one `WATCH`, and any change leads to the atomic
read with `DUMP` or `EVAL_RO`. Comparing the values would miss writes that change only times, and would mix moments in a hash that takes several queries.

**Test.** `redis.TestImportRedisIsExact`, the case of overwritten fields.

**Cost.** A source with field expiry sends each hash's values twice. Not measured. A hash that is overwritten constantly is skipped and named where the atomic read is
impossible: above a quarter of the source's free memory, or with expiring fields and either no `+eval_ro` or more than 200,000 fields.
