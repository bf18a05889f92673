# A replaced disk's promotion waited for the metadata shard

**Found by** the model-run test of [the conditional retirement](stale-view-retires-voter.md), of which it was a regression.

**How it showed.** Two disks of the metadata shard became exhausted during the replacement of a third node's disk. A data shard on other nodes still had two
voters after 35 s, against 2.4 s before. A promotion that kept failing also rewrote the cluster state in every round.

**Cause.** Every promotion of a node with two identities first raised the state's version, and was dropped without that commit.

**Fix.** The write moves to the retirement. The controller first commits `retirement_announced` for a replaced identity, and retires it from reports that follow
that commit. A promotion reads the state after its reports, and needs the fence only for a node that is announced or removing. It needs none either once the state's
descriptor lists the learner, because every view that can still commit then shows a member. A fence makes the same round store the descriptors.

**Rejected.** Preferring another learner helps only if a spare has one. The stored descriptor alone misses a learner of the last 5 s.

**What remains.** The fence still waits for the metadata shard if an identity returns between its announcement and its retirement, which are one round apart,
or if the state cannot be read and the cached one lacks the learner.

**Tests.** `TestNewDiskIsPromotedWhileMetadataShardTakesNoWrite`, `TestPromotionOfStoredLearnerWritesNoState` and `TestCachedStateDoesNotRuleOutRetirement` in `internal/controller`.

**Cost.** A new field of `Node`, and one more write and round before a replaced identity is retired. Not measured.
