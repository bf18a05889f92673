# Each transaction that was undone walked the batch's uncommitted rows

**Found by** the model-run audit of the state machine.

**How it showed.** A push of 65,000 elements, and then 4,000 failing transactions that each deleted the list, stopped the shard for over 2 minutes.

**Cause.** A transaction ran on a clone of the batch's overlay. Its `DEL` removed the pending rows one by one, and the rollback brought them back.

**Fix.** A program runs in a child overlay that is merged only on success, and a scan has one cursor per overlay. That changes no result.

**Test.** `TestUndoneTransactionDoesNotWalkPendingRows`. The longest gap in the original case is 0.2 s.

**Cost.** See [entry-exhausts-memory.md](entry-exhausts-memory.md).
