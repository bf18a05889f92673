# After a disk replacement during an upgrade, the node's name is ambiguous

**Found by** the model-run test of [the conditional retirement](bug-stale-view-retires-voter.md), of which it is a regression. That fix stays, because it keeps
intact voters from being discarded.

**How it showed.** `node drain`, `node remove` and `trust-survivors` refused the name, and a drain below three nodes was accepted. If the new identity is removed
by its ID, the former one stays active after the upgrade.

**Cause.** The former identity stays until entry version 4, and counts as replaced only while its successor is live, and only on an upgraded node.

**Fix.** Open; not attempted. Upgraded nodes could treat a silent identity without replicas as replaced whenever a later one has its name and address. That
cannot help a request that a node of bddeed1 serves.

**Test.** `sim.TestExpectedFailureNameOfReplacedDiskIsAmbiguousDuringUpgrade`.

**Cost.** None.
