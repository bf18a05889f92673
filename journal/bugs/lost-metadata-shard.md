# A metadata shard without any replica is not rebuilt

**Suspected** from reading `trust-survivors`. **A stated limit.**

No release promises a rebuild: a shard that has lost every voter is beyond the fault assumptions, and the command refuses it. The promise is that reads, writes, elections and new gateways
work without the metadata shard. That holds after the loss of all its replicas, `--abandon-shards 0`, a power loss of the survivors and a restart of the gateway.

Backups and exports need that shard too, for the committed list of namespaces, which the documents did not say. A rebuild from the nodes' cached state would be a new feature. It could undo
an acknowledged revocation, and reuse a namespace ID, unless it started a generation.

**Test.** `TestKeysAreServedAfterLossOfEveryMetadataReplica`.
