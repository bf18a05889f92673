# Live gateways had no vote in the selection of a cluster

**Found by** a model-run test of the fixes for backups.

**How it showed.** With four gateways of one cluster and one address of another, `backup` and `export` used the other cluster. That happened while the first cluster's storage nodes were
down, and always if it ran the release 8f21311.

**Cause.** A status with an error counted as a failure, and an answer without a cluster ID as no vote.

**Fix.** A command asks a gateway for its cluster if its status fails or is slow. Servers that have reached a cluster but name none win if they outnumber those of each named
cluster. A tie goes to the named cluster, because it is also the middle of a rolling upgrade.

**Test.** `sim.TestGatewaysWithoutStorageOutvoteAnotherCluster`, `seeds.TestSelect`.

**Cost.** One more connection to a gateway whose status fails or is slow.
