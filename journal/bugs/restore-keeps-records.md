# A restore kept the target's request records

**Found by** the model-run test of the operator's tools.

**How it showed.** A cluster was emptied and restored. Writes that followed the backup were replayed with their IDs, got their old results, and stored
nothing.

**Cause.** The target had to have no rows, but could have records and fences, and the backup's were merged into them.

**Fix.** After the last lock, the command sends each shard an empty load, which under entry version 4 deletes everything in a shard that has loaded
nothing yet. The lock cannot do it, because it can still be cancelled. The first real load cannot either, because the deletion also removes the staged
fragments of concurrent loads. Refusing such a target would have refused what the documents allow.

**Test.** `sim.TestRestoreDeletesTheTargetsRecordsAndFences`.

**Cost.** One more step per shard. A target below entry version 4 still keeps its records.
