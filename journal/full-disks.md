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

Every size follows from the reserve, R. The [thresholds](#thresholds) are listed below.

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

## Disks that fill during an overload

`overload-30m` had 2,109 elections, broke 5% of its actions and served nothing at its end, with 23 GB for three nodes.

**The space was live data.** That run served 1.96 million actions, or about 1,500 a second; its `--rate 500` was only the nominal capacity. In a short run, 155,000 `chat` actions added about 550 MiB to each
store, which is 3.6 KB per action and replica. An action appends four messages that are never deleted, and leaves 15 request records. That extrapolates to 21 GB. The state directory
matched Pebble's own count, and each Raft log had shrunk to its minimum. Every `chat` action adds data, so no goodput is the right result on full disks.

The rest was reproduced with three nodes on one 512 MiB tmpfs and one vCPU each, 4 gateways and 2,000 actions/s for 60 s. The file system was then doubled.

| Cause | Change |
| --- | --- |
| Each compaction took the disk across the reserve and back, and the nodes sampled that up to 250 ms apart. The first to notice transferred all its shards. The controller also moved leaders off a full node, and later back | A full leader counts as one voter until half of its reserve is used. It transfers only to a peer that has been two levels better for 400 ms. The controller leaves that to the node |
| Below 1.5 R, reclamation pushed every new table into the last level at full speed, which never ends under puts. At 240 actions/s on a 1 GiB disk, each node used its whole CPU instead of half, and action p50 was 67 ms instead of 7 | That needs a full disk now. The disk then stays full for up to 5 s while it frees space |
| A stage's deletes were applied and its puts refused | Leaders list their full shards in each response, and the gateway refuses all the writes of such a request |
| With a retry hint of 1 s, thousands of actions waited, resumed together, applied a write each and timed out | The hint is 5 s |

| One run each, seed 1 | Elections | Succeeded | Broken | Broken per 2 s in the last 10 s of the overload | Failed, not refused | Refusal p99, ms |
| --- | --- | --- | --- | --- | --- | --- |
| Before (885b2f4) | 586 | 22,129 | 8,344 | 164 to 517 | 3,675 | 1,507 |
| The first three changes; invalid, because the generator lagged by 30 ms | 0 | 19,058 | 12,272 | 0 to 2 | 6,761 | 1,614 |
| All four | 0 | 21,129 | 7,501 | 0 to 2 | 231 | 180 |

In all three, service returned within 2 s of the enlargement.

**Actions still break each time a disk becomes full,** because those in progress have already written. That happened 10 times in the last run, against 19 before: compactions free some space, and
the overload refills a margin of 50 MiB within 2 s. Refusals also start earlier than before, because overwritten rows are no longer compacted early. A disk with the usual reserve was not measured.

| Rejected, by reasoning | Why |
| --- | --- |
| Shed new actions as the free space approaches the reserve | A first request does not say whether its action will add data, so reads and deletes would be refused too |
| Resume only at 1.25 R | A disk that has less than that with no rows would never resume |
| A gateway that refuses the puts itself | Tried. Nothing then renews its list, so the client's retry passed and applied the deletes |

An option that was not built: the SDK marks an action that has already added data, and such actions may use part of the reserve.

With enough disk, `overload-30m` at 1537be7 with seed 31 served 1.33 million actions with no election. Each store ended at 4.5 to 4.7 GiB, which confirms the 3.6 KB per action.

## Thresholds

| Free space is below | Effect |
| --- | --- |
| 2 reserves | The Raft log shrinks, down to an eighth of the reserve |
| 1.5 reserves | The node deletes expired rows at full speed, and compacts the tables that delete many rows. It continues for 10 minutes after it has space again |
| 1 reserve | The disk is full, and a shard with two such nodes refuses writes that add data. The node takes no new replica, and hands over its leaderships to voters that have 1.5 reserves. It flushes every second and compacts at full speed. While that goes on, it counts as full for up to 5 s more, unless it has 1.5 reserves again. After 30 s, its replicas [move to nodes with room](../docs/shards.md#placement) until it is not full, unless that would cost a shard a zone |
| Half of the reserve | The node hands over its leaderships to voters that are not full, and refuses writes that add data while it leads. It is left behind in every shard that has a quorum without it. From 2 s on it is offered a snapshot every 10 s, which it takes once the shard has shrunk enough to fit. Its lagging replicas move to nodes that have space. If there are none and a snapshot does not fit in 3/8 of the reserve, enlarge or [replace](../docs/operations.md#replace-a-node) its disk |
| A quarter of the reserve | The disk is exhausted, as is one without inodes. The node's shards count as under-replicated, and move to nodes that have space. A shard with two such nodes refuses deletes too. Rows and request records still expire |
| An eighth of the reserve | The node accepts only the log entries that let a new leader serve reads, and needs space from outside |

A replica that was left behind keeps its outdated copy until a snapshot has fitted beside it, because that copy is the last resort if the other two disks are lost.
A shard that has lost one voter, and has another without space or inodes, cannot commit. Its repair then waits for that space, and for the metadata shard so does every repair.
Reads continue, except for the last writes, expired rows, lookups and reads beside a write; all of them wait once the third voter has restarted.
Tests: `TestReplicaOnFullDiskStaysBehindAfterDeletes`, `TestRepairWaitsForVoterWithoutInodes`, `TestReadsWaitForSpaceAfterCurrentVoterRestarts`.

A backup, an export or a replica move keeps on disk the rows that are deleted or overwritten while it reads. If the disk is full and
those rows exceed a sixteenth of the reserve, the node ends that read and frees them. The read starts again by itself, and may then keep twice as much.
