# A replaced disk's promotion waits for the metadata shard

**Found by** the model-run test of [the conditional retirement](bug-stale-view-retires-voter.md), of which it is a regression. That fix stays, because it keeps
intact voters from being discarded.

**How it showed.** Two disks of the metadata shard became exhausted during the replacement of a third node's disk. A data shard on other nodes still had two
voters after 35 s, against 2.4 s before, and the status blamed another data directory.

**Cause.** The promotion of a node with two identities first raises the state's version. Without that commit the step is dropped, and each round chooses the
same learner again.

**Fix.** Open; not attempted. After a failed fence the planner could prefer a learner that needs none, and the status could name the wait.

**Test.** `controller.TestExpectedFailurePromotionOfNewDiskWaitsForMetadataShard`.

**Cost.** None.
