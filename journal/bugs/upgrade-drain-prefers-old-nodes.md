# During an upgrade, a drain or repair gave up the zone of every shard

**Found by** a model-run test of [the margin for targets](drain-fills-spare-to-its-reserve.md), which caused it.

**How it showed.** Six nodes each had 1.45 reserves free, and one zone still ran bddeed1. A drain moved all its shards to that zone, and half of the gets failed
when it was killed.

**Cause.** An earlier release reports no reserve, so its nodes never lacked the margin, which ranks above the zone.

**Fix.** The margin counts only while every live node without a replica of the shard reports its reserve. A first form looked at the members too, and failed
`TestDrainAwaitsTransfersBeforeItGivesUpAZone`.

**Test.** `TestShardsKeepTheirZoneBesideNodesOfUnknownSpace`.

**Cost.** During an upgrade a spare can be filled down to its reserve, as under bddeed1.
