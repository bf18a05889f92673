# A node stopped when it had no space for the last table of a snapshot

**Found by** seed 247 of the simulation, with a shard key.

**Symptom.** A spare whose snapshot files exceeded a quota restarted twice a second. Its zone then counted as down, so the repair waited for 10 minutes.

**Cause.** The tables with a shard's state and its deletions are written during the installation, and every error there stopped the node. A shard with rows failed earlier, which only ends the transfer.

**Fix.** A lack of space for those tables ends the transfer too, and the node reports it. The store has not changed at that point.

**Test.** `sim.TestNodeWithoutSpaceToInstallASnapshotKeepsRunning`.
