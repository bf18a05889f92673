# Standby clusters

[docs/standby.md](../docs/standby.md) describes the feature. Options without numbers were reasoned about, not built.

## Problem

A lost region lost everything since the last backup, and the restore took hours. Moving a namespace to another cluster meant stopping its writes for the whole copy.

## Where the position is stored

Each shard of the standby has the source's version for each of its hash ranges, and a step changes the rows and that position together, only if the position is the one that the worker has read.
Retries, duplicate workers, splits in either cluster and `trust-survivors` in the standby then need no handling of their own, and a worker has no state. The lag is computed from the same field,
so it grows while no worker runs. A position in the worker or in object storage would have needed idempotent changes, and a replay takes a partition back in time for its readers.

## Seeding

| Option | Outcome |
| --- | --- |
| Restore a continuous backup, and continue at its cursor | Rejected. It needs object storage, and a second history that can have gaps |
| Copy each range from one snapshot | Rejected. An interrupted copy leaves rows that the next snapshot lacks, and a namespace is no key range that could be cleared |
| Fix the position first, load any snapshots, and replay from that position | Chosen. Every row that differs between two snapshots has a change after the position. A shard refuses reads until a page has reached the present after its last load |

The running source is presented as the parts of a backup, so the seeding is an ordinary restore with its reservation, workers and resumption.

## Renewals that arrive late

`EXPIRE` of a hash or a list does not repeat the values. If it arrives after the old expiry time, each replica of the standby may or may not have discarded them.

| Option | Outcome |
| --- | --- |
| Hold back the shard's time | Rejected. The TTLs of the cluster's other namespaces would stop while the source is down |
| Copy the partition again | Rejected. It needs the source at that moment, and a position per partition |
| Hide rows by the shard's time, but discard them by the source's | Chosen. A page has a lower bound on later commit times. The sweep, snapshots, checksums and dead ranges all use that through one function |

## Large writes

A write above 4 MiB has several changes, and can exceed a message. Applying those one by one would show half an atomic batch, and a promotion could keep it. The worker reads the rest of the
write from its hash alone, and stages what exceeds 2 MiB. Reading on through the whole range could have collected the entire backlog before the write closed.

## Switchover

The roles are in the shards and not in the configuration, because only an entry in a shard's log can be ordered with its writes. The source's shards go from primary to draining to frozen,
then the target's become primary, and then the source's become the standby. Each step names an epoch, so one that a killed command has left in the network does nothing later.

- **Draining** exists for Redis pipelines. A prepared write must still apply if its decision has, and ending an abandoned one takes a fence in another shard. A fence after the final version would be lost.
- **Two standbys.** The first shard drains alone and names the successor, so only one of two concurrent switchovers proceeds.
- **Clocks.** A shard of the target waits until its time has reached that of the freeze. Otherwise an expired row could be live again. Raising its time would have spread a wrong clock to other namespaces.
- **A forced promotion does not stop the source,** although a worker could do that once it returns. A drill on the standby would then stop production.

`trust-survivors` can take a shard of the former source back to before its freeze, if the only survivor had been down since then. It then accepts writes from a client that still uses that cluster.

## Checks

`make simulate STANDBY=true` runs two clusters, each under its own faults and splits, with three workers that are killed at random. It kills the switchover at random until one run completes,
switches back, and ends with a forced promotion. Each counter has one writer that tries both clusters, so its nth increment must return n. After each promotion every request ID is sent again.
Random Redis commands, appends and purges with TTLs of 1.5 s are compared row by row. Full disks and wrong clocks are left out, since they may end a feed.

200 seeds passed, 140 of them with a shard key and cached prefixes. The first 120 had 1,490 splits, 156 killed switchovers and 240,382 retried request IDs. test/mutation plants 6 bugs for that check and 6 for directed tests.
The test of late renewals first missed a scan that records dead ranges by the shard's own time, because its hash fitted in the partition cache.

On real processes, a Redis pipeline's reads got `READONLY` when they shared a program with a write. The sidecar now sends them again alone.

## State reads take no snapshot slot

The tester saw a switchover wait for over 75 s beside five slow backups, because each read of a shard's state took one of a node's 16 snapshot slots. Such reads now set `state_only`, and have a limit of their own.
Seeding still shares the slots with backups, and a killed worker holds its slots for a minute.

## Lag, first copy and switchover

Both clusters, the worker and the load shared 4 vCPUs. Each cluster had 3 storage nodes and 12 shards, and a proxy added a round trip of 60 ms between the worker and the source. Each figure is from one run.

| Figure | Measured |
| --- | --- |
| Lag under `kvbench run steady --workload chat`, at 50 to 150 actions/s | p50 of 0.5 s and at most 0.6 s; at most 1.4 s while the benchmark loaded its users. The target is 2 s |
| Seeding 0.4 million rows (200 MiB); 1.6 million (810 MiB) | 13 s; 19 s, with one worker of at most 150 MB |
| Time without writes in a switchover | 0.7 s |
