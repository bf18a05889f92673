# One fast clock deleted keys with an absolute expiry early

**Found by** the model-run test of the core.

**How it showed.** With one node 450 ms ahead, `SET NX PXAT` and `PEXPIREAT` for 400 ms later succeeded and left no key.

**Cause.** The commands compared the time with the start of a TTL, which is the highest clock.

**Fix.** Under entry version 4 they compare it with replicated time. A script gets the difference of the two times with its first fetch, and its
commit carries it. Once a script has called `TIME`, that is its only clock: otherwise a key that it expires at that time would still exist.

**Test.** `TestAbsoluteExpiryIsComparedWithReplicatedTime`, `TestDraftComparesAbsoluteExpiryWithReplicatedTime`.

**Cost.** None.
