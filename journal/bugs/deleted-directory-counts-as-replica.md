# A node whose data directory was deleted kept voting

**Found by** the model-run test of other systems' public bug reports.

**Symptom.** After `rm -r` of a running node's directory it stayed `healthy`, led shards and acknowledged writes into unlinked files. `status --check` permitted the restart of another node, after which every shard stopped.

**Cause.** Writes and fsyncs succeed on an unlinked file. The only calls that used a path, `statfs` and the save of the cluster state, ignored their errors.

**Fix.** Every 500 ms the node checks that its identity file exists, and that the directories of the log and the store have the device and inode that they had at the start, that every log segment in use is listed, and that the store has a manifest. Otherwise it exits,
without a quarantine, because the path may hold another volume. A check before each acknowledgement would gain nothing: a write that is acknowledged within those 500 ms is in the same state as if the deletion had come just after it.
The deletion of a single table, or of the current manifest beside an older one, is still found only by a read or the next start, like any other damage to one file.

**Failed attempt.** Checking only that the directories are not empty. The model-run test of the disk fixes deleted `*.log`, which leaves `LOCK`: 40 later puts were acknowledged, and gone after a restart.

**Tests.** `TestNodeStopsWhenItsFilesAreDeleted`, `storage.TestDirectoryCheckDetectsReplacementByCopy`, `storage.TestDirectoryCheckDetectsDeletedFiles`.

**Cost.** Three `stat` calls and two directory listings every 500 ms; not measured.
