# After a disk replacement during an upgrade, the node's name was ambiguous

**Found by** the model-run test of [the conditional retirement](stale-view-retires-voter.md), of which it was a regression.

**How it showed.** `node drain`, `node remove` and `trust-survivors` refused the name, and a drain below three nodes was accepted. If the new identity was removed
by its ID, the former one stayed active after the upgrade.

**Cause.** The former identity stays until entry version 4, and counted as replaced only while its successor was live, and only on an upgraded node.

**Fix.** While all identities with one name and address are down, the last one with replicas, or else the last one, represents those without replicas, in commands
and in the status. `node remove` removes those with it. The drain guard counts addresses. The CLI sends `node` commands to an upgraded node if one is live.

**Failed attempt.** Treating such an identity as replaced in the planner too would have retired one that has joined and not reported yet.

**What remains.** The CLI of bddeed1 can still pick a node of its own release, which needs the node's ID.

**Tests.** `controller.TestNameMeansIdentityWithReplicasWhileBothAreDown`, `TestUpgradedNodeIsPreferred`, `sim.TestRemovalRetiresBothIdentitiesOfReplacedDiskDuringUpgrade`.

**Cost.** A `node` command collects one more round of reports. Not measured.
