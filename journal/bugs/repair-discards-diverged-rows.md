# The repair of diverged replicas deleted acknowledged writes

**Found by** the model-run audit of the state machine, and shown by a model-run test of the repair.

**How it showed.** If the leader had changed since the replicas diverged, each side had acknowledged writes that the other lacked. The repair
rebuilt the losers, and their rows were gone.

**Cause.** A replica with a verdict was removed like any other.

**Fix.** No rule can merge the two sides, so the operator gets both. Before a store deletes a marked shard, replaces it with a snapshot, or replaces
any shard with the snapshot of a marked one, it writes a Pebble checkpoint of its rows to `saved-shard-<ID>-<time>` and logs the path.
`kvgate export --saved-replica` turns that into lines for `import`. The controller marks replicas below entry version 4 too, and keeps an
unreachable one until it has returned or is replaced, since it may have missed its mark.

**Rejected.** Writing the lines on the node takes minutes for a large shard, and the removal would have to wait for it across crashes. Hard links take one flush.

**What remains.** A diverged replica that was dead before any comparison, and is replaced meanwhile, never gets a verdict. Nor is a node of an earlier release marked.

**Test.** `TestRepairOfDivergenceSavesRowsOfLosers`, `kv.TestRowsOfDifferingReplicaAreSavedBeforeDeletion`, `cli.TestExportReadsSavedReplicaWithoutCluster`.

**Cost.** The tables that overlap the shard stay on disk until the operator deletes the directory. They include rows of other shards.
