# A node without a live seed never rejoined after a quarantine

**Found by** the model-run test of the operator's tools.

**Symptom.** A retired or corrupt node without `--seeds` kept running outside the cluster, and its shards stayed at two voters.

**Cause.** The quarantine moved the cluster state aside, with every address that the node knew.

**Fix.** The node writes its cluster's ID and members to `node/previous-identity`. If the seeds select no cluster, it joins that one once a
member answers. The seeds come first, because changing them is how an operator moves a node to another cluster. A corrupt identity file leaves only the seeds.

**Test.** `sim.TestQuarantinedNodeRejoinsWithoutSeeds`.

**Cost.** One small file, which earlier releases ignore.
