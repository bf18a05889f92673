# A node with a full disk hung at SIGTERM

**Found by** the model-run test of recovery.

**Symptom.** A drained node with 256 KiB free exited only at the 25 s timeout.

**Cause.** The deletion of a replica waited for a flush, which waited for space or for the store's `Close`. The node closes the store only after its workers have ended.

**Fix.** Every wait for a flush or a write stall ends when the node stops, which also covers a reopening and a quarantine. An interrupted step leaves what a crash would.
The deletion itself still needs room for one flush, so a drain frees nothing on a disk that is this full. With no free block at all, the process reports that Pebble could not close its empty write-ahead log, which loses nothing.

**Test.** `TestDrainedNodeWithFullDiskCloses`. **Cost.** None.
