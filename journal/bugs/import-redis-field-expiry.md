# `import-redis` made expiring hash fields permanent

**Found by** the model-run test of backup, restore, import and export.

**How it showed.** A field with `HEXPIRE` stayed readable for good, and the command exited with 0.

**Cause.** Only the key's `PTTL` was read.

**Fix.** If the source has `HPEXPIRETIME`, it is asked for every field, and those that expire before their hash are written as rows with their own
time. The command needs the names, so it follows the read; if a field is gone by then, the hash is read again.

**Test.** `redis.TestImportRedisIsExact`, the case of hash fields.

**Cost.** The names of all fields are sent back to the source. Not measured.
