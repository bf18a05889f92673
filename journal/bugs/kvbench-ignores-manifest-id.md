# `kvbench --cluster` ignored the manifest's cluster ID

**Found by** a model's review.

**How it showed.** Reading the code: with a stale `cluster.json`, a run would have loaded whichever cluster had those ports.

**Cause.** kvbench took only the addresses from the file.

**Fix.** Before a run it asks each gateway and storage node for its cluster, and fails if one names another. The SDK clients of its workloads also get the ID.

**Test.** `scenario.TestManifestOfAnotherClusterIsRefused`.

**Cost.** One call per node, and 2 s if a node is silent.
