# The upgrade loop's wait ended the possibility of its rollback

**Found by** the model-run test of operations.

**Symptom.** The last node did not start with the new release. The documented loop waited 30 min and then advised the previous executable, which could not apply the entry version that had risen after 2 min.

**Cause.** The controller stops waiting for a node that has been down for 2 min, and cannot tell this node from a dead one.

**Fix.** The systemd loop gives a restarted node 1 min to answer, and otherwise restores its previous executable and settings at once.

**Rejected.** Waiting for every node that a shard lists. In a cluster of three, one dead node would withhold the version and its fixes for good, against the documented 2 minutes.

**Kubernetes.** `roll-storage` does the same for the last outdated pod, with `kubectl rollout undo`. The later pods hold the version back for an earlier one, so that keeps the whole timeout for a slow image pull.

**Tests.** `TestUpgradeLoopStopsAtANodeThatDoesNotReturn` and `TestRollStorageRestoresOnlyTheLastPodIfItDoesNotStart` run both procedures with stubs. The script's rollback was not run against a control plane.
`TestDeadNodeDelaysEntryVersionAndMustUpgradeToReturn` has the node that returns too late.

**Cost.** The procedure needs copies of the previous files. A node that takes over a minute to answer at all is rolled back.
