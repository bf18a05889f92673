# A backup before an upgrade could not roll it back

**Found by** the model-run test of backup, restore, import and export.

**How it showed.** The new executable backed up a cluster of the previous release. Neither executable could restore that backup into the previous
release.

**Cause.** Every file had the executable's format version, whatever its entries needed.

**Fix.** An index has the format of its shard's entry version, and the manifest the highest of its parts, including those that `--resume` keeps. Entry
version 4 changes nothing in a backup, so it has format 3.

**Test.** `sim.TestBackupHasTheFormatOfTheClustersEntryVersion`.

**Cost.** None.
