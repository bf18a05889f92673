# An overlapping restore revived deleted rows

**Found by** the model-run test of backup, restore, import and export.

**How it showed.** A second `restore` of the same backup was still verifying when the first finished. It then locked the serving cluster and loaded 50
rows that clients had deleted.

**Cause.** A lock was conditional on the version counter that the run had seen. The second run had seen the locked shard, and neither the unlock nor a
delete raises the counter.

**Fix.** For a shard that it found locked, a run expects the counter 0, which no shard that was ever locked has. The step then succeeds only while a
lock is still held. That needs no new entry version, and also covers `--discard-unfinished`. After a conflict the run checks whether the backup is
restored by now, and says so.

**Test.** `sim.TestOverlappingRestoreChangesNothingOnceTheOtherHasFinished`.

**Cost.** None.
