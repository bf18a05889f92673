# The status did not say why an empty node of an earlier release got no replicas

- **Found by** a model-run test of repairs with mixed releases.
- **How it showed:** shards stayed under-replicated beside a live, active and empty node, and `kvgate status` named only the lost voter.
- **Cause:** the planner skips a node that cannot apply the cluster's entry version, but the status said so only for that node's replicas.
- **Fix:** the node's `exclusion_cause` names its release's entry version and says to upgrade it.
- **Test:** `placement.TestStatusNamesEmptyNodeOfEarlierRelease`.
- **Cost:** none.
