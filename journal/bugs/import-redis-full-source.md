# `import-redis` copied nothing from a full Redis 7.0

**Found by** the model-run test of backup, restore, import and export.

**How it showed.** At `maxmemory` with `noeviction`, the first read failed with `OOM`, although `GET` worked.

**Cause.** Each key was read in `MULTI`, and that release refuses to queue any command while it is full.

**Fix.** After such a reply, keys are read between `WATCH` and an empty transaction, and again if they have changed. That is not the default, because
a transaction never needs a second attempt.

**Test.** `redisimport.TestFullSourceIsReadUnderAWatch`, with a scripted server. Redis 7.0.15 was tried once.

**Cost.** None.
