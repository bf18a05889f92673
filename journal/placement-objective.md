# One objective for every replica move

## Problem

Six functions started moves (repair, drain, missing zone, full disk, counts, swaps) under five rankings, and a learner did not record its
purpose. Each fix of one ranking broke another: a margin for drains cost shards their zones, and the exception for the last copy outside a zone
filled the spare again. Seven known issues came from that. The figures below are from the planner's model, and count decisions.

## Design

`placement/objective.go` scores a replica set with one tuple, and `docs/shards.md` lists its terms. The imbalance comes last: the sum of the
squares of each node's replica count and weight (size plus sustained writes).

- **Terms about the target are 0 for the current set.** They only make a move look worse, so each move lowers the other terms and moves end.
  Their rank says what they may block: an overflow blocks all but a repair, and the margin of 1.5 reserves blocks nothing that gains a zone.
- **A started move has lower thresholds,** and its target's space is not scored again, because the free space lacks a part of the copy.
- **Two searches share the score.** A shard with a defect looks for its best target, and an unloaded node looks for its best shard.
- **Single moves replace replica swaps.** A heavy shard leaves, and the counts then return a light one. No controller needs to remember a swap.
- **A learner names the replica that it replaces.** A leader of beb1449a drops that field, and the learner then replaces its best source.
- **Nodes project their growth:** the log's minimum, five memtables, and the rise of the reserve. With a reserve of 75 MiB that is 28 MiB.
  The planner adds the transfers, since only it knows the queued ones.
- **A node of beb1449a reports no growth,** so half a reserve is assumed, in a term below the single zone. That assumption first counted as an
  overflow. A drain or repair beside such spares then put all three voters of every shard into one zone, although the shards fitted.
  Letting every such move start took a disk into its growth in 10 of 600 seeds. So a repair and a stalled voter use the spare, and a drain waits for its upgrade.
- **Unequal disks get equal shares until they reach 75%.** Shares in proportion to capacity were rejected by reasoning: a disk ten times as large
  would take ten times the writes while every disk is nearly empty. The cost is a second move for the replicas that a small disk later gives up.
- **A lasting cut link outranks the third zone.** The shard then survives any one node, but two of its voters can be lost with one zone until the
  link works. A cut between whole zones is exempt, because it would move a third of all data.

## What the seeded clusters found

`TestSeededClusters` draws nodes, zones, unequal shards and disks, faults, lost steps, earlier releases and a zone outage of a minute to a month.
The first version passed every older test after two fixes, and failed about a third of these seeds.

| Symptom | Cause | Fix |
| --- | --- | --- |
| One shard moved to one node 85 times | The demoted voter counted as a started move, whose lower thresholds returned it | A learner older than a voter returns only to remove a defect of rank 1 to 6 |
| Nodes gave up shards while they received one | Transfers and removed replicas lowered the usable space | Both are counted |
| An exchange beside a link that had just been cut | Only the learner's links were checked | Every link of the new set |
| A repair waited for good, in 1 of 3,000 seeds | Its target had learners of shards without a leader, and the former planner awaited those too | Learners that receive nothing count as used space |
| A zone's balancing waited for good | Its best move needed a cut link | Such groups are skipped |

In about 1% of seeds a light shard still visits one node twice, as the counts follow the weights. The test permits that and no third visit.

## Results

| | Before | After |
| --- | --- | --- |
| Copies for the growth from 3 to 12, 30 to 60 and 117 to 120 nodes | 569, 1,531, 274 | 569, 1,497, 276 |
| Fullest of 12 nodes over the mean, from 1.56 | 1.13 after 12 copies | 1.13 after 15 |
| Most of a lost node's 102 replicas that one of its 8 peers sends | 24 | 17 |
| CPU of a round for 4,096 shards on 120 nodes: balanced, repair, two zones, 120 added nodes | 13, 11, 20, 24 ms | 10, 9, 21, 20 ms |
| Lines of code in the package, and named numeric constants | 2,799 and 18 | 2,976 and 18 |

The senders' figure comes from one rule: a shard whose leader has no free slot passes the leadership to its other voter. The 24 is of the new planner without that rule.
The CPU times are medians of three alternating runs on a busy machine. Caching each shard's availability paid for the general search.

The goals of less code and fewer constants were missed. The package also gained the rules for cut links, voters without progress, unequal disks, backoff,
the order of shards and the choice of senders.

## The growth, on real processes

A drain moved 8 unflushed shards of 7 MiB towards a spare with a reserve of 75 MiB, beside a large one in another zone. Overwrites of 6 MB/s followed for 30 s.
Each row is one run, and no put failed in any.

| Memtables in the growth | Space above the reserve | Data shards taken | Least free space |
| --- | --- | --- | --- |
| 2 | 45 MiB | 4 | 73 MiB |
| 5 | 45 MiB | 2 | 76 MiB |
| 5 | 59 MiB | 4 | 76 MiB |
| 5 | 91 MiB | 8 | 59 MiB |

Level 0 is compacted at five sublevels, so two memtables were a wrong guess. The output of a compaction still takes a tightly filled disk into its reserve,
which is what the reserve is for. The status then shows its shards as under-replicated, in 40 of 300 samples of the last row. That row needed 50 MiB, which
the former margin of 37 MiB did not cover either.

## Wrong estimates

`TestMovesEndWithInexactSizes` gives each shard a size error of up to half a reserve. With nodes that report a growth of 28/75 of the reserve, 1,000 seeds showed two defects.

| Symptom | Seeds | Cause | Fix |
| --- | --- | --- | --- |
| A move filled its target | 13, the first at seed 44 | The error exceeded the growth. A real node then dropped the transfer at its reserve, and the leader sent it again | The receiver ends a move once less than its reserve and its growth is free, and reports that. A repair may still use the growth |
| One shard moved 94 to 140 times a minute | 5 | It took its target past 85%, or past the 75% of a started move. Once it had left, the estimate fitted again | The controller remembers the node, until that has half a reserve more than the removal freed |

A larger margin in the planner was rejected: it is the rule that [cost shards their zones](bugs/overestimated-size-costs-a-zone.md), and no margin covers every error.
The doubling wait alone, from 3 s, would copy a shard ten times before it reached 30 minutes, and each retry cancels the move to the second best node.
The first version remembered only nodes above 85%, and 3 of 2,000 seeds still repeated a move. A node above 75% now blocks only the moves of ranks 8 and 9, so that no shard waits for its zone.
The first version also took the free space in the report of a refusal for too little. If the disk had been full only for a moment, that was all its space, and a drain then waited for 30 minutes.
A run of `kvbench run faults` found that. A node now reports a refusal only while it lacks what the transfer had written plus half a reserve (`sim.TestMoveContinuesAfterItsTargetWasBrieflyFull`).
2,000 seeds pass with and without a reported growth. `sim.TestMoveThatDoesNotFitLeavesItsTargetSpaceToGrow` has the real receiver.

## Bad links, on real processes

`scripts/test-network-faults` runs five nodes with TLS in network namespaces of their own, with the default delays, and drops packets with nftables. A client writes
about four values of 8 KB a second. No write failed in any run, and every one was read back. The times run from 3 s before the fault.

| Fault | Fully replicated after | Result |
| --- | --- | --- |
| Two voters cannot reach each other | 125 s | One of them moved to the spare of its zone |
| The same in one direction | 124 s | The same |
| A voter loses every packet above 1,000 bytes | 126 and 129 s | It was replaced |
| A voter dies, and another cannot reach the spare of that zone | 35 and 36 s | The repair used the spare of another zone |
| A voter dies, and one of two spares of that zone loses large packets | 40 s | The repair used the other spare |

With TLS a node without large packets soon counts as silent, because no new connection finishes its handshake. So in the first version of the last case, where that spare was the
only other node of its zone, the whole zone counted as down and the repair waited. The status named the wait of 10 minutes, which is the rule for a zone's outage.

## Slow recoveries in the simulation

Seeds 57 and 69 take 16 to 20 s to report full replication. Their faults restart one node three times within 20 s, which is a [crash loop](bugs/crash-loop-is-never-replaced.md).
That node's shards count as under-replicated until its process has run twice as long as the longest earlier one, and they serve meanwhile. Placement has no part in the delay, and nothing was changed.

## What did not work

Growth from 6 to 60 nodes in one step leaves some node with 19 to 24 peers under the old planner, by seed, and 17 to 25 under this one.
Its test allows 20 at one seed. A penalty that grows with the excess, a reward for dropping a peer, and a strict preference for few new peers
gave 18 to 25, 20 to 23 and 21 to 25, and were reverted. Only moves that shrink peer sets would fix that.

## Exact rules that the manual leaves out

A repair does not wait for the moves in progress, and those on its nodes slow to 16 MiB/s until it ends.

A node has room if the shard fits above its [disk reserve](../docs/operations.md#full-disks), together with what its Raft log, memtables and reserve can
still grow by. Compactions can take a disk that is filled this tightly into its reserve for some seconds.
A shard's size is an estimate, which includes unflushed rows, and overwritten rows until they are compacted. From rank 7 on, the
target must also keep 1.5 reserves free. From rank 3 on, no move ends at a node with a cut link to another voter.
The target checks the real size, and ends a move that leaves it no room. A shard does not return for 30 minutes to a node that had no room for it,
nor for balance to one that it filled past 75%, unless that node gains space. A move that ends at a cut link is tried again after 3 s.
These waits double, by up to 30 minutes.
