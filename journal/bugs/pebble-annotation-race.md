# A data race inside Pebble's disk usage estimate

The race detector failed `TestRepairAfterZoneOutageKeepsWritesWorking` once in CI, with a report whose two accesses were cut off.
It took 7 runs of 12 minutes to see it again. 19 runs with an eighth of the data never showed it.

## Cause

Pebble v2.1.7 caches sums, called annotations, in a slice on each node of its tree of tables. `findAnnotation` appends to that slice
under the node's mutex, while `nodeAnnotation` stores into an element without it. The compaction picker and `Metrics` exclude each
other with the database's mutex, but `EstimateDiskUsage` does not take it. So the copy of a growing slice can race with a store.

The copy can miss the store, and the sum is then computed again. Within a window of a few instructions it can instead keep a zero that is marked valid,
which lowers a size estimate or a compaction score until the node changes. No row depends on either.

## Options

| Option | Result |
| --- | --- |
| A later Pebble | v2.1.7 is the latest release |
| Our own mutex around `EstimateDiskUsage` and `Metrics` | Covers the reported pair, but not the picker |
| `SSTables` with `WithApproximateSpanBytes` everywhere | Uses no annotation, but allocates an entry for every table of the store in each call, and the usage monitor makes one call per shard and segment |
| `SSTables` in builds with the race detector only | Chosen. The detector keeps checking our code, and a release keeps the fast call |

The linter forbids other calls of Pebble's method. Delete `disk_usage_race.go` once Pebble has a fix.

## A wrong guess

`SSTables` reads each table's statistics without the database's mutex, but an atomic flag orders that read.
