# A restore that filled the disks could not be discarded

**Found by** the model-run test of backup, restore, import and export.

**How it showed.** The lock refused deletes, and the full disks refused `--discard-unfinished`.

**Cause.** Every restore step counted as adding data, including the lock that deletes the loaded rows.

**Fix.** Only a load does. The leader decodes the step, because a new flag would be an unknown field to older nodes.

**Test.** `sim.TestRestoreThatFillsTheDisksCanBeDiscarded`.

**Cost.** A step is decoded once more while the disks are full.
