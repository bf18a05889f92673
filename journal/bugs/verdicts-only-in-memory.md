# A restart or a split erased the verdict on a corrupt replica

**Found by** a model-run review of the rules for corrupt replicas.

**How it showed.** After a restart of both the controller's node and a marked replica, that replica served calls again. The child of a split served its
parent's damaged rows until its own daily checksum. A backup that met a corrupt leader failed with only `not_leader`.

**Cause.** The mark was a flag of the running replica, and the verdict named one shard.

**Fix.** The mark is `ShardState.is_corrupt`, flushed before it is reported, so a child inherits it. A checksum's verdict also covers the shards that were
split off after its index. A snapshot does not carry the mark over, or a shard without any correct replica could never be rebuilt. The refusal of a backup names the cause.

**Test.** `TestMarkSurvivesSplitAndPowerLoss`, `placement.TestVerdictOfChecksumCoversLaterSplits`, `TestRepairKeepsOnlyCorrectReplicaWhileItIsDown`.

**Cost.** One flush per mark.
