# A committed entry exhausted the memory of every replica, again at each restart

**Found by** the model-run tests of the data path and of the security guards.

**How it showed.** About 50 KB of concurrent TTL changes or `SETRANGE`, or `RPUSH` with a long key, killed all three nodes. Each replay killed them
again. Above 4 GiB, Pebble panicked.

**Cause.** The budgets were per request and counted no row keys. A leader merges thousands of requests into an entry, and a replica applied 8 MiB of
entries in one batch.

**Fix.** Under entry version 4 one meter, charged where rows are accessed, bounds each operation and each entry (`kv/work_limits.go`). Each request
keeps an allowance, so one tenant cannot get the small writes of others refused. At every version a batch ends at 16 MiB, and a larger entry is
committed in parts with a cursor (`kv/parts.go`), so an entry that is already in a log replays. A program with over 64 MiB of row keys waits for
version 4.

**On a cluster.** Nodes of bddeed1 committed a request with 3.7 GB of row keys, and were killed above 1.2 GiB. This code then applied it within 40 s and
420 MiB, although all nodes were killed three more times. The list's length and the version counter were right on every replica.

The model-run test of this fix found that a node could not go back to bddeed1 after such an entry: the parts were on disk, and the last one was not. Below
entry version 4 the store therefore flushes after the last part.

**Rejected.** Charging each put its whole value would fail a transaction of 20 `APPEND` on a 4 MiB string, which edits it in place. Charging loads in
full would fail a `DEL` of 64 values of 1 MiB. Rejecting long programs in validation would fail a whole merged pipeline that the meter merely pauses.

**Test.** `TestEntryCostIsBounded` repeats every kind of write and Redis command on large rows, and measures the cost apart from the meter.
`TestOversizedEntryIsCommittedInPartsAcrossCrashes`, `TestProgramPastWorkLimitIsUndone`, `TestEntryPastWorkLimitRefusesOnlyCostlyRequests`.
`TestApplyDependsOnlyOnLog` crashes between parts.

**Cost.** An operation above 64 MiB of work fails, and costly writes can get `overloaded`. Every Redis write runs in an overlay of its own: applying
`HSET` took 4.0 and 5.2 µs against 3.6 and 4.7, and `INCR` the same as before. While an entry is partly committed, the store has format 3 and the
shard sends no snapshot.
