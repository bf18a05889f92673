# A field that is added to an expiring hash of 8f21311 does not expire

**Found by** the model-run check of a client history, during a rolling upgrade. [dead-rows.md](../dead-rows.md) had accepted it for bddeed1.

**How it showed.** A hash got its `EXPIREAT` under 8f21311. After the upgrade, one `HSET` made its `TTL` -1, and that field outlived the others.

**Cause.** Entry version 1 stores the same bytes for an `EXPIRE` on a hash and for a TTL that the SDK set on one row. Later versions mark the first, and new fields inherit only that.

**Why it stays.** The stored row does not say which it was, so either rule is wrong for someone. A shard could remember its last key version under entry version 1, and count
every older expiry as the hash's. An `HSET` beside an old row with a TTL of its own would then lose its acknowledged field at that time, which is the bug that version 2 removed.
A field that stays is the lesser error, and repeating `EXPIRE` corrects it. That is an upgrade step in the changelog.

**Test.** `kv.TestExpectedFailureNewFieldOutlivesHashOfEntryVersion1`.
