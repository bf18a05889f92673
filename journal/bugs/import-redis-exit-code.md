# `import-redis` exited with 5 after it had replaced keys

**Found by** the model-run test of backup, restore, import and export.

**How it showed.** The gateway was killed in the middle of a list. Exit code 5 means that nothing was changed, but a part of the list was served.

**Cause.** Every outage was classified alike.

**Fix.** Once a write has been sent, an outage exits with 6.

**Test.** `redis.TestImportRedisIsExact`, the case of exit code 6.

**Cost.** None.
