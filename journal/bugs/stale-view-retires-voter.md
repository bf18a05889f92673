# A node that resumed from a pause retired an intact voter

**Found by** the model-run test of the final fixes.

**Symptom.** A controller, or the [departure repair](earlier-controller-delays-repair.md), was paused while a replaced identity was retirable. That disk returned
and was promoted. The paused node resumed and retired it, so a voter quarantined its data, and beside one dead node every shard stopped.

**Cause.** The retirement compared only the node's entry in the cluster state, and a promotion changes only its shard's descriptor. `node remove` had the same gap.

**Fix.**

- A retirement commits only on the version of the state that was read before the reports.
- The controller raises that version before it promotes a node that is removing or shares its name and address with another identity. It promotes no retired node.
- A replaced node must be a member of no shard, so `config_index` refuses a promotion that was fenced before the view.
- `node remove` commits `removing` first, and retires from reports that follow that commit.
- Earlier controllers fence nothing. So the departure repair retires no node, and a replaced one waits for entry version 4.

Replica deletion needed no change: a removal names its `config_index`, and the destruction carries a committed descriptor without that replica.

**Rejected.** A deadline from before the reports fails if the pause stops the clock. The version alone misses a promotion until `syncShards` stores it.

**Tests.** `TestViewFromBeforePromotionRetiresNothing` and `TestViewFromBeforeRetirementPromotesNothing` in `internal/controller`. The two tests of the departure repair
asserted its retirements; they assert their absence and the demotion instead.

**Later changes.** [The fence is needed only after an announcement](promotion-waits-for-metadata-shard.md), and
[a removed node is retired only as a member of no shard](removal-waits-for-upgraded-controller.md), also by the departure repair. They close two gaps of this fix: a removed
node's promotion in flight, and a fence that was skipped because of a cached state.

**Cost.** One read of the state in a round with promotions, and one write if it promotes a candidate, which then waits for the metadata shard. `node remove` collects reports twice. Not measured.
