# A repair stops at 85% of a disk

**Problem.** Ten minutes into a zone outage the controller copies that zone's replicas into the other two, which then need 1.5 times their data. A repair was allowed to fill a disk.
On six real nodes with disks of that size, 42 to 55% of puts failed until the zone returned. Without the repair, every shard would have taken writes with two voters.

**Rule** (`placement/space.go`). A repair adds a learner only if the node's replicas, its transfers in progress and the shard stay within 85% of its usable space.
A target that fails only because of its transfers is awaited, not passed over, so that a shard does not leave its zone for a temporary reason.

The real planner on 120 nodes of 1.5 TB, with 4,096 shards of 10 GB and one zone down (`TestZoneOutageFillsNoDisk`; the transfers are modelled):

| Planner | Fullest disk | Shards with two voters | Copies |
| --- | --- | --- | --- |
| No limit | 1.50 TB, full | 288 | 3,809 |
| The limit, ignoring transfers in progress | 1.33 TB | 2,052 | 2,045 |
| The limit | 1.26 TB | 2,208 | 1,889 |

All 2,208 promote their old replica when the zone returns. In the simulation (`TestRepairAfterZoneOutageKeepsWritesWorking`), the first put after the repair fails without the limit, and none of 200 with it.

**Choices, by reasoning.**

- Usable space is the node's replicas plus its free space above the reserve. A share of the file system's size would stop every repair on a disk that other files fill to 85%, however small the shards,
  and nodes of beb1449a do not report that size.
- 80% was the first proposal. The sizing guide lets tables take 1.25 of 1.5 TB, or 83%, so at 80% such a cluster could not repair one lost node. `TestLostNodeIsRepairedWithinTheLimit` has 1.2 TB a node.
- Never repairing across zones was rejected: a cluster with the space would stay at two copies for no reason.
- The metadata shard is exempt. It does not grow with the data, and every other repair needs it.
- A node's first replica is exempt too. The first version had no such case, and a simulation failed: after most rows of a shard were deleted, its estimate still exceeded a replaced disk
  that could hold the rest, so the repair never started. Each copy corrects its shard's estimate, so the error matters only where one shard is about as large as the disk.

**Costs.** A replaced disk in a cluster that is over 85% full does not get all its shards back until the operator adds space; the status says so. The shards that were repaired
drop their replica in the lost zone, and are copied back when it returns. Other moves follow [the placement objective](placement-objective.md).

## Usable space and delayed repairs

While every node of a zone is down, or over a third of nine or more nodes, a node's replicas are rebuilt only once it has been down for
10 minutes, and `kvgate status` says so. That delay ends 2 minutes after the outage, or at once with `kvgate node remove`. Nodes that were
drained, have been replaced or are in a crash loop do not count, and neither does a zone of one node.

A repair fills a node to at most 85% of its usable space, which is its replicas plus its free space above the [reserve](../docs/operations.md#full-disks). Transfers in progress count, and an empty node always takes one shard.
A shard that fits nowhere keeps serving with two voters, and `kvgate status` gives that cause. Start the nodes that are down, add a node or enlarge a disk.
Such a shard uses its old replica again when that node returns.
