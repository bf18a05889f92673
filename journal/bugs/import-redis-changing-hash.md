# `import-redis` omitted fields of a hash that changed

**Found by** a model-run test of the fixes for backups.

**How it showed.** A client replaced fields about 10,000 times a second. The import exited with 0, and the copy lacked some fields, or the whole hash.

**Cause.** `HPEXPIRETIME` follows the read. A field that was gone by then was copied as expired, without the field that replaced it, and the last attempt counted as a success.

**Fix.** Such a hash is read again in a transaction with `DUMP`, whose first byte shows that no field expires. If one does, `EVAL_RO` reads the fields and their times at once. If
that is refused, the key is named and the exit code is 2. The script is not the first choice, because the documented permissions lack it and it holds up the source for longer.
Keeping the field without a time would make an expiring one permanent. For overwritten fields, see [import-redis-later-expiry.md](import-redis-later-expiry.md).

**Test.** `redis.TestImportRedisIsExact`, the case of a hash whose fields change.

**Cost.** Up to two more reads of such a hash. Not measured.
