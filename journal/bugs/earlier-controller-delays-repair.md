# During an upgrade, a replaced disk waited 30 s for its shards

**Found by** the model-run test of health and repairs.

**Symptom.** With the controller on bddeed1, a node that returned with an empty disk had its shards after 31 s instead of 4 s, if an upgraded node served its join.

**Cause.** Since [a join retires nothing](retired-intact-disks.md), the controller must recognize a replaced node, and that of an earlier release sees only a dead one.
`node remove` had the same gap, because that controller does not know the state `removing`.

**Fix.** While the metadata leader lacks entry version 4, the node that served the request runs the planner for the shards of departed nodes, for up to 2 minutes. It demotes
and adds learners, leaves promotions to the controller, and [retires only removed nodes](removal-waits-for-upgraded-controller.md).

**Rejected.** Retiring at the join under such a controller brings the loss of intact disks back. Moving the metadata leadership needs an upgraded voter of that shard.

**Tests.** `TestReplacedDiskIsRepairedAtOnceUnderEarlierController` and `TestRemovedNodeIsRetiredAtOnceUnderEarlierController` in `internal/testing/sim`.

**Cost.** That node polls every report for those 2 minutes; not measured. If it stops, the delays of a dead node apply. A replaced identity is retired after the upgrade.
