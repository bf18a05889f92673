# Shard splits and balancing by load

## Problem

A cluster kept the shards that it was created with, and the controller balanced only counts. At 40 TB, 48 shards would have
830 GB each, and a busy shard's leader stayed wherever the counts had put it. The key layout already allowed a split that moves
no key. The hard parts were the two unusual rules of this store: every restart counts as an old disk, and the state machine has
no write-ahead log.

Most of what follows was found by working through failures by hand before writing the code. The simulation then found no
violation, so the planted bugs under "Checks" are the evidence that it could.

## The log entry

| Option | Verdict |
| --- | --- |
| A normal command | Needs its own guard against concurrent replica changes, its own barrier for writes and its own durable commit index. Not built |
| A configuration entry | Chosen. It has all three, and recovery already reports pending descriptors. Raft takes an empty change for the end of a joint configuration, so the entry carries an `UpdateNode`, which Raft ignores |

The child's ID is 16,384 plus the bucket of its first hash. A counter in the metadata shard would make a split depend on that
shard. Without merges a split point is used once, and a child starts above its parent, which is all that routing needs. The
child's log continues from the index and term of the entry, so `config_index` also orders a shard and its ancestors.

## The child's floor

The starting design had every new replica ask all other voters for its floor. **That turns one failure into an outage:** if a
voter dies during the split, the child can neither finish recovery nor, without a leader, demote it. Skipping recovery for every
split is wrong too, because a replayed split looks like a new one to a node with an old disk.

The leader therefore writes each member's incarnation into the child's descriptor. A process that finds its own there started
before the child existed, so no earlier process can have promised anything. Any other process recovers as usual. The same field
serves a replica that a message created before it had data.

A second reading tried a stale incarnation at the leader, a store that reopens within one process, repeated recovery, and a second split
at the same hash. None breaks the rule: each opening of the store draws a new incarnation, and within one a replica loses its log only
with a tombstone. One case remains, found by reading and not reproduced. A child that `trust-survivors` starts at index 1 can keep the
floor that it took while it had no data. To be elected it needs a second voter without data, which is a lost node that still runs.
Survivors have since come to [ignore the lost nodes](bugs/second-group.md), which closes this case.

## The first leader

Declaring the parent's leader elected, with no vote, would save two round trips and an fsync. It needs a reserved term that
survives a lost log, so it was not built. The child holds an ordinary election at once. Its pre-vote can overtake the parent's
apply on a follower, which therefore keeps it; a dropped one would cost the campaign interval of 100 to 200 ms.

In virtual time, with round trips of 1 to 2 ms and 1 ms per fsync, the slowest increment during four splits took 17 ms.

## Failures that needed a rule

| Sequence | Rule |
| --- | --- |
| The split is not flushed, the child acknowledges writes, and all nodes lose power. The child's log has no stored shard, and was reset at start | Replay the parent through the split before pairing logs with shards. The parent's commit index precedes the child's first record in the shared log. A flush at each split would also work, but it pauses the child for a whole memtable |
| Followers apply the split and the child commits writes, while the parent's leader has not applied it. Its term is still confirmed, so it serves a stale read | The leader gives up reads of the child's hashes when it proposes. A check of the applied range, which the starting design asked for, is not enough |
| One follower never gets the entry. The other has it but not its commit, and then gets a snapshot or is removed. Both drop the child's keys, which leaves one copy | A descriptor lists its splits. A replica first applies any that its log contains |
| The child's snapshot arrives while an older parent owns the keys; or two overlapping snapshots are installed at once | Refuse the overlap, and check it again under the ingestion lock |
| A follower applies the split late. Its child, without data, rejects an append, and the leader copies the whole shard | Such a replica ignores appends while an ancestor owns its hashes. Without that, a test with a delay of 2 s started 1 to 7 snapshots |
| The child removes its replica on a node before that node applies the split | The batch always stores the child. It is then discarded, unless a snapshot has replaced it |
| The controller sees the parent's new range and no replica of the child | The parent's descriptor has the child's first one, so the status counts it as unavailable and the shard map has no gap |
| A gateway sends a lookup by ID for a range that has been split | It divides the unfinished parts whenever its routes change |

`trust-survivors` applies every split that the survivor's log or the cluster state knows. The survivor may lack earlier entries,
so such a child starts at index 1, and takes a snapshot or is forced in a second pass. A split that nobody knows is discarded.
The survivor then gives its child no floor, and the controller destroys it. Gateways at first kept the discarded route until
they restarted, because the higher shard ID won. Routes are now ordered first by the number of forced reconfigurations, which a term's
high bits give. One gap remains and is documented: the guard ends when the shard leaves the survivor. A first entry that every voter must
persist before the split would close it, at the price of a second change per split. It was not built: the lost nodes are [fenced through the gateways](bugs/second-group.md) instead.

## When and where to split

A node samples one call in 32 and keeps the last 64 hashes of each shard. Always splitting in the middle would follow one hot
partition down through up to 14 splits that gain nothing, so the point is the sample's median, and none is offered unless both
sides get a fifth. Size uses the same rule, by bisection over Pebble's estimates. Those omit memtables: a small cluster reported
133 MiB, and 186 MiB once it had flushed.

A mean or a moving average of the load would react to a short, strong burst. The minimum over six periods does not.

On 6 storage processes with 2 shards, 45,000 calls/s of `chat`, a limit of 5,000 calls/s and a window of 6 s, the controller made
11 splits, 14 transfers for load and 4 moves in under a minute, and all 8,988 actions succeeded. The machine was shared, so that run
says nothing about latency. A limit of 4 MiB then led to 93 shards of at most 3.7 MiB.

## Balancing

| Option | Verdict |
| --- | --- |
| Weighted counts | A new controller has no load history, so its weights are all 1 and it undoes the moves. Not built |
| Single moves by load beside the moves by count | Each undoes the other. Not built |
| Swaps of a heavy shard for a light one | Chosen. The counts do not change, and each swap lowers the sum of the squared costs |

A replica swap is the one move that a descriptor cannot explain, so the controller remembers it, and a new one removes the
learner. Size and writes are one cost, because two costs could undo each other. Swaps cannot give a hot shard a node of its own;
splits bound a shard's load instead, except for a single partition.

In the planner's model, with log-normal costs, until a whole window passed without a step:

| Nodes | Shards | Cost | Highest node over the mean | Steps |
| --- | --- | --- | --- | --- |
| 6 | 48 | Calls | 1.84 to 1.21 | 6 transfers |
| 30 | 512 | Calls | 2.32 to 1.27 | 50 transfers |
| 120 | 4,096 | Calls | 1.79 to 1.32 | 112 transfers |
| 12 | 96 | Size | 1.56 to 1.13 | 12 copies |
| 12 | 96 | Size, a tenth of the steps lost | 1.56 to 1.07 | 22 copies |

At 120 nodes and 4,096 shards a round took 22 to 24 ms, and 28 to 32 ms when it also searched for swaps, which is once in 100 s
(`go test ./internal/placement -run '^$' -bench PlanRound`, three runs on a busy shared machine).

## Checks

Each simulation seed adds up to six splits, from a separate random stream, so its other faults keep their schedule. Most start
within a few round trips of a fault. 3,600 seeds passed, in which replicas applied 18,431 splits. Two runs of
`kvbench run faults` had 110 and 82 faults, 24 each during a split, and no violation in over a million operations each.

An earlier run with 46 splits also had no violation, but one shard each stopped for 7.8 s and 6.2 s. The machine's load average
was in the hundreds and several nodes logged unplanned disk stalls at those times. The cause was not established.

| Planted bug | Detected by seed |
| --- | --- |
| The log of an unflushed child is discarded | 11 |
| A restarted child skips its floor | 72 |
| The child's versions start at 0 | 9 |

The stale read needs a leader that blocks between sending a commit and applying it, which no simulated fault aims at. A directed
test checks only that the leader refuses. The model in `test/model` does not cover splits.

## Exact rules that the manual leaves out

The sustained load is the mean of the quietest sixth of the last window. A split, or a new metadata leader, starts the window again. The split point is a multiple of 2^50, and
the new shard's ID is 16,384 plus its first hash divided by 2^50. One voter may lag during an automatic split, unless it needs a snapshot or has a full disk. The controller starts at most
8 splits every 3 s, and 8 swaps of leaders per sixth of the window. A swap also needs a difference of a quarter of `max_calls_per_second`. `shard split` works while the metadata shard is down.

A shard key's value gives the upper 32 bits of the hash, so only a boundary between the cluster's first shards can separate its partitions, for one value in 4 billion.
