# A complete backup could not be restored

**Found by** the model-run test of backup, restore, import and export.

**How it showed.** After 3,000 `GETEX` of a 20 KB value, `backup` exited with 0, and `verify` and `restore` with 1. With more reads the backup failed
for a day, or took a storage node to 4 GiB.

**Cause.** A page of a snapshot counted a record's stored 150 bytes, but carried its whole shared or detached result. One page could have any size,
and the writer never checked the limit that the reader enforced.

**Fix.** A page ends when its own bytes reach the limit. The reader accepts 96 MiB, above the 16 MiB plus one 64 MiB message that earlier releases
could write, so their backups restore. The backup before an upgrade reads from old nodes, so the command asks again for a smaller page when one
exceeds 16 MiB. It backed up a cluster of bddeed1 with 460 MB of results, on which that release's own command failed, and that release verified the
backup. An old node still builds the large page first.

**Test.** `kv.TestRangePageCountsSharedAndDetachedResults`, `backup.TestPageOfUncountedResultsIsReadInSmallerOnes`, and, on a backup that bddeed1
wrote, `backup.TestDataFileAbove64MiBIsReadable` and `integration.TestBackupWithDataFileAbove64MiBRestores`.

**Cost.** No change of format. Speed was not measured.
