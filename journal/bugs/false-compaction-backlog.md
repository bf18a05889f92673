# A backlog that no compaction cleared

**Found by** two model-run experiments: 5 GB of appends to one partition, and 102 shards created in turn.

**How it showed.** An idle node stayed at 10 to 14 sublevels with no compaction running, and sent snapshots at its lowest rate. While the
shards were created, level 0 reached 36 sublevels and every commit waited for good.

**Cause.** The backlog was Pebble's count of sublevels. Pebble compacts by another measure, the most tables that contain one key. If each table
overlaps only the previous one, each takes a new sublevel while at most two contain any key.

**Fix.** The engine computes the overlap count from the bounds of the tables whenever level 0 changes. Pebble's fill factor has the same
number, but without the tables that are being compacted. The depth would then fall at the start of a compaction instead of at its end, and
[write admission](../write-admission.md) depends on that timing.

**A wrong guess.** We first took the chain for harmless once it no longer counted. An uncached get in a store in memory, one run:

| Tables in the chain | 1 | 20 | 100 | 450 |
| --- | --- | --- | --- | --- |
| Get, µs | 1.8 | 13.6 | 60 | 236 |

Pebble would compact only at 500 tables. So the engine also compacts the longest chain when it adds more than 8 sublevels.

**Tests.** `TestTablesThatOverlapOnlyTheirNeighborsAreNoBacklog`, `TestShardsCreatedInTurnNeverStall`, and
`TestOverlappingTablesAreCountedAfterRestart` for the metric, which read 0 after a restart.
