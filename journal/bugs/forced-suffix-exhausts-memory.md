# A forced reconfiguration applied its log in one batch

**Found by** the model-run audit of the state machine, by reading.

**How it showed.** `node trust-survivors` applies the entries that the survivor does not know to be committed. All their rows were held in one batch, and an
entry of version 3 can write gigabytes. The ordinary apply commits such an entry in parts.

**Cause.** The batch had to be atomic, because a replica must not run with uncommitted entries applied under its old descriptor.

**Fix.** The suffix uses the ordinary batch limits. Every batch but the last stores the request in `ShardState.pending_reconfiguration`, and a node that finds
one at its start finishes it before any replica runs. Applying only the committed entries first would not do: the large entry can be the uncommitted one.

**Test.** `TestForcedReconfigurationAppliesLargeSuffixInParts`.

**Cost.** After a suffix of several batches, the store has format 3 until the node's next start, also below entry version 4.
