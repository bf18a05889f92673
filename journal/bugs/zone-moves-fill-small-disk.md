# Moves into a missing zone filled a small disk and repeated without end

**Found by** the model-run test of [the moves off a full disk](full-disk-moves-fill-other-disks.md). Release bddeed1 has it too.

**Symptom.** A cluster in two zones got a node in a third, with 1.3 reserves free. In 70 s the controller added and removed 64 learners, and no data shard moved.

**Cause.** `startZoneMove` did not check the target's space. The snapshots made the disk full, which ended the moves.

**Fix.** It requires as much space as rebalancing does. Swaps still have no such check.

**Test.** `placement.TestZoneMovesRequireSpaceOnTheTarget`.

**Cost.** Two replicas stay in one zone until a node of the missing zone has 1.5 reserves plus the size of the largest shard.
