# Controller: placement, repair and rebalancing

## Problem

The controller must restore three replicas with no operator, keep each node's peer set at 6 to 10 nodes, and balance
replicas and leaders. It runs on the metadata leader, so it can lose its memory at any step, and it decides from reports
that are already old.

Unless stated otherwise, the figures come from the model cluster in `internal/testing/clustermodel`, in which a
snapshot takes 50 to 350 ms. They count decisions. They do not measure how fast data moves.

[The placement objective](placement-objective.md) has since replaced the rules by which moves are chosen and recognized.

## Where the intent of a move is stored

| Option | Result |
| --- | --- |
| A move record in the metadata shard | Not built. Each step would write and push the whole cluster state, and a record can disagree with the shard's log. |
| An operator object in memory | Not built. After a failover the learners that remain need a second rule anyway. |
| None: derive it from the descriptor | Chosen. That second rule is the only rule. |

A learner beside two voters is promoted. A learner beside three voters replaces the voter for which the exchange is an
improvement: fewer draining nodes, then more zones, then more even counts. If there is none it is removed, which also
disposes of the voter that a move has just demoted. Planning works on a projection in which all moves in progress are
complete. A node never gains and sheds replicas at once in a rebalance, because the moves are evaluated again in shard
order and one that depends on another would be cancelled.

A round waits for its steps, so nothing tracks requests in flight. The exception is a leadership transfer, which returns
before it takes effect: it counts as complete, and is not repeated, for `StableDelay`.

The cost is that a move needs an improvement that the descriptor and the counts show. "Fewer peers" is not one, so no
move exists only to shrink peer sets (see the growth table).

## Initial placement

Shards go to copysets: triples of nodes in different zones, four per node. At 120 nodes in 3 zones with 4,096 shards:

| Version | Replicas per node | Leaders | Peers |
| --- | --- | --- | --- |
| The least loaded copyset, ties by index | 102–103 | 34–35 | **2** |
| Ties to the copyset with the fewest shards | 102–103 | **31–37** | 6–8 (4–8 with 1 or 5 zones) |
| Also, ties in building copysets broken by a fixed-seed generator (chosen) | 102–103 | 33–35 | 8 |

- The first version looked perfect by its counts. It used only the first 40 disjoint copysets, so a lost node had two
  sources for its repair. A lower bound on peers in a test found it.
- In the second, each leader count was within one of its neighbours', and the differences still added up to six. Ties by
  index connect the nodes in a chain; random ties removed the effect.
- Adding a copyset's own shard count to its cost, rather than using it for ties, gained nothing and widened the spread at
  5 nodes from 29–31 to 28–31. Reverted.
- A second pass that places each shard again took 5 nodes from 29–31 to 29–30. It was meant to remove the one move that a
  new cluster of 7 nodes in 2 zones makes, and did not. New clusters of 4 to 20 nodes in 2 to 4 zones with 48 shards make
  at most 2 moves.

## Rebalancing

A move starts when two counts differ by a tenth, and by at least 2. The least loaded node takes the replica that creates
the fewest new peers, and waits for that move rather than take a worse one. The limit of 10 peers yields only for a node
with under three quarters of the source's replicas: otherwise old nodes, which have room for two more peers, could not
feed many new ones.

| Nodes | Shards | Copies (even share of the new nodes) | Replicas | Leaders | Peers |
| --- | --- | --- | --- | --- | --- |
| 3 to 6 | 48 | 72 (72) | 24–25 | 8 | 4 |
| 3 to 12 | 256 | 569 (576) | 62–68 | 21–22 | 4–8 |
| 30 to 60 | 1,024 | 1,537 (1,530) | 49–54 | 16–18 | **5–11** |
| 117 to 120 | 4,096 | 432 (306) | 95–105 | 32–36 | 7–10 |
| 12 to 120 | 4,096 | 10,996 (11,016) | 97–110 | 32–36 | **5–19** |
| 120, one lost | 4,096 | 118 | 102–113 | not recorded | 7–10 |

Doubling a cluster or more in one step misses the limit of 10 peers, and nothing shrinks the sets afterwards. A small
growth copies about 40% more than the minimum, because a new node takes many replicas from few sources, which then refill.

One round (merge the reports, update the history, plan) for 120 nodes and 4,096 shards takes 12 to 15 ms when balanced and
19 to 21 ms with 120 empty nodes added: `go test ./internal/placement -run '^$' -bench PlanRound`, three runs on a
shared AMD EPYC machine.

## Rules that go beyond the first design

- **Only a new identity retires the holder of its address.** If a known node did too, two nodes that exchange addresses
  would retire each other's disks.
- **A known node's join falls back to the cached state.** After an interrupted bootstrap the metadata shard has no quorum
  until that node has the state, so a join that required a linearizable read would deadlock.
- **The cluster ID is a hash of the node IDs and the shard count,** and one node is bootstrapped before the others, so
  concurrent bootstraps of the same nodes agree or one fails.
- **An outage suspends replacement for two minutes after it ends.** Otherwise the first node of a zone to return would
  receive the replicas of all those still starting.
- **Removing a dead node is refused while it is a voter of an unavailable shard,** since a retired node quarantines its data.
- **The search for the metadata leader resumes behind the node that failed last.** With a fixed order, a paused first
  replica used up the control loop's 500 ms on every read.
- **A checksum takes the shard's one step of the round.** Sent beside a configuration change, it was refused by the real
  storage node six times in one run. A shard that is being repaired in its slot waits for the next cycle.

## Checks

3,000 seeds of `TestRandomFaultsConverge` (3 to 16 nodes, 15 faults each, a tenth of the steps lost, controller failovers)
broke no invariant, and each ended repaired and idle. The committed test runs 20 seeds.

One run with real storage nodes, empty shards, a simulated network and virtual time (48 shards): a wiped node was fully
replicated again after 3.1 s, a demoted node 0.5 s after its restart, and a killed node was replaced on a spare after 31.5 s,
of which 30 s is the delay.

## Leaders stuck in a local optimum

One run in many of the test that doubles a cluster ended with 3, 2 and 1 leaders on three nodes, where the first shared no led
shard with the last. No single transfer improves that. The planner now relays through the middle node with two transfers. That
showed the same optimum in the initial placement of 12 nodes, where passes of neutral swaps only cycled; it now searches for
augmenting paths.
