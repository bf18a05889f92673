# A restore skipped a shard with the mark of an earlier one

**Found by** the model-run test of the operator's tools.

**How it showed.** A backup was restored, the cluster was emptied, and another restore lost to a client's write and cancelled its locks. Restoring the
first backup again exited with 0 and left one shard empty.

**Cause.** That shard still had the mark of the finished restore, which was taken for an interrupted run's progress.

**Fix.** A restore unlocks nothing until every shard is loading. So the marks are stale if any shard has another restore's state, or a lock without
loads. Under entry version 4 a cancel leaves an empty state as such evidence. A shard with no state proves less, because `trust-survivors` can lose a
lock while other shards serve new writes. Beside one, only the marked shards without rows are loaded again.

**Test.** `sim.TestRestoreLoadsShardWithTheMarkOfAnEarlierOne`.

**Cost.** The check reads the first rows of marked shards too.
