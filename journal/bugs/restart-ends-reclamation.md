# A restart ended the reclamation of space

**Found by** `TestSpaceReturnsAfterDisksWereFull`, whose case with restarts failed in 4 of 112 runs.

**Symptom.** After a restart, deleted rows kept their space until the disk was low again.

**Cause.** A new process guessed from the store's size whether its predecessor had been reclaiming. The guess failed if most of the store had just been freed, and the last deletes were still in the memtable.

**Fix.** The empty file `node/reclaiming` exists during a reclamation, and makes the next process continue for a minute. The guess stays, for a disk that had no room for the file.

**Test.** `TestRestartContinuesReclamation`. The first test then passed 202 of 202 runs. **Cost.** One empty file, which earlier releases ignore.
