# Getting space back from a full disk

## Problem

Three nodes on 256 MiB file systems were filled until puts were refused, and then every row was deleted. Puts were still refused 120 s
later, and the status was healthy. 209 MiB of each disk were the Raft log, and the nodes retried a flush 300 times for lack of space.

There were five separate causes:

1. The log kept 1 GiB and the memtable 128 MiB, whatever the size of the disk.
2. Tombstones are small. They never filled a memtable or a level, so Pebble had no reason to flush or compact.
3. A compaction needs space for its output, and nothing related its size to the reserve.
4. A leader with a full disk proposed nothing, so replicated time stood still and nothing expired.
5. A follower with a full disk was sent no entries and refused snapshots, so it never learned of the deletes.

## Design

Every size follows from the reserve, R. [Operations](../docs/operations.md#full-disks) has the thresholds.

| Question | Chosen | Rejected, by reasoning unless it says otherwise |
| --- | --- | --- |
| When does the log give up its space? | Continuously, so that 2 R stay free | Only once the disk is full. That frees almost R at once, the log grows again, and the leaderships move at every cycle |
| What is compacted? | The table whose tombstones cover the most, by a manual compaction of its first key. That takes one table per level | A manual compaction of a key range, which rewrites a whole level in one job and needs as much space as the live rows |
| How does a step fit? | Memtables of at most R/16 and tables of at most R/64. R grows with the store, to 8 GiB | A fixed 8 GiB, which would refuse writes on a nearly full laptop. Small tables everywhere, which would give a 1 TB node 60,000 files |
| And if it does not? | It fails at R/16, before the log and the flushes do | |
| How is a burst of writes kept out of the reserve? | Admission subtracts twice the log bytes accepted since the last `statfs` | Faster polling. A 64 MiB disk has a reserve of 13 MiB, which one batch can exceed |
| What does a lone full follower get? | Entries until R/2, then a snapshot every 10 s, which it aborts if it does not fit | Entries until R/4. Tried: the follower overshot, and had no room for even an empty shard's request records |

A first version forgot at a restart that it was reclaiming, and left 1.7 of 4 MiB of dead rows in the simulation. A node with a
large store now reclaims for its first minute.

## Measurements

Three nodes on tmpfs, filled through the SDK until refusals lasted 4 s. One run each, on 3 cores of a busy machine. The time runs from the
last delete until 50 puts had succeeded, and the store's size is 25 s after that.

| Disk, MiB | Values | Removal | Puts resumed after | Store, MiB |
| --- | --- | --- | --- | --- |
| 256 | 64 KiB | Every row | 1.1 s | 199 to 1 |
| 256 | 1 KB | `kill -9` of all nodes, then every row | 0.06 s | 200 to 24 |
| 64 | 1 MB | Every row | 1.4 s | 47 to 1 |
| 128 | 100 B | Every row | 1.3 s | 64 remain, as request records |
| 512 | 1 KB | Partition deletes | 1.1 s | 399 to 15 |
| 256 | 4 KB | A TTL of 50 s | Before the last row had expired | 200 to 4 |
| 1,024 | 16 KB | Half of the rows | 0.14 s | 414 remain |

No node stopped for lack of space. Disks above 1 GiB were not measured.

## What remains

- A replica that was left behind returns only if its shard fits in 3/8 of the reserve, or with space from outside.
- Rows smaller than a request record cannot be deleted one by one for a gain within 24 hours.

## Snapshots that keep a disk full

`kvbench run faults --secure --seed 9106` failed at 1ad1725 in its 36th fault, `full-disk-deletes` during a move and a split. One shard acknowledged no write for
15.4 s, against a limit of 10 s. The history had no violation, and writes resumed without an operator.

Two nodes stayed below their reserve for 15 and 16 s. One of them regained space 0.5 s after its outgoing snapshots to the move's target had timed out or failed, and the other when the limit was lifted.
The scenario holds a move's snapshots until the fault has been injected, which for this kind includes the deletes.

A Pebble snapshot keeps the dead rows of the whole store, not only of its shard. The simulation confirmed that as the cause, and found two more of the kind.

| Holder of the space | Before | After |
| --- | --- | --- |
| A stalled outgoing snapshot | Puts resumed 19 s after the deletes | 0.17 s |
| An idle backup snapshot | 60 s | 0.17 s |
| A stalled incoming snapshot | Its files stayed until its timeout of 20 s | They go within 1 s of a full disk |
| The last level, after a snapshot has closed | By reading: never, unless a tenth of a table's keys are tombstones | The table is rewritten when the disk is low |

The last row is a consequence of reclamation itself. It pushes tombstones and the rows that they delete into the last level, where a manual compaction never starts.
Such a table now gets the deletion of a range key above it, which changes no content.

| Option, by reasoning | Verdict |
| --- | --- |
| A full node ends its outgoing snapshots | It could then be neither drained nor backed up, and adding nodes is a remedy for full disks |
| A snapshot of only the shard's range (`EventuallyFileOnlySnapshot`) | It references every file of its version, so it keeps more |
| Revoke a snapshot on a full disk once it has kept R/16, by Pebble's count | Steady overwrites could end every attempt at a repair |
| **The same, and a retry may keep twice as much** | One mechanism in the engine covers moves, backups, exports and checksums |
