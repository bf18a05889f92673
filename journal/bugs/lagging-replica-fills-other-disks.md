# Replacing a voter that lagged on a full disk filled the other disks

**Found by** the script for [the moves off a full disk](full-disk-moves-fill-other-disks.md), which still saw refusals after that fix.

**Symptom.** With one disk at 0.6 reserves and three at 1.2, 30 of 2,320 puts were refused, in bursts, and no data shard moved. Release bddeed1 refused 4 of 2,200 in one run.

**Cause.** The full disk's free space dips below half a reserve for a moment, so its voters are left behind. Their replacement took any node that was not full.
The snapshots filled those nodes, and a shard with two full nodes refuses puts. The learners were removed within 2 s.

**Fix.** That replacement takes no node that the shard would make full. Repairs, drains, crash loops and exhausted disks still take any node that is not full.

**Tests.** `placement.TestLaggingReplicaMovesToNoDiskThatItWouldFill`. In two runs of the script, 0 of 2,640 puts were refused after its first 20 s, and 1 and 7 within them.
Those came with the dips, as did bddeed1's, which fits the documented rule that a leader below half a reserve refuses writes until it has handed over. With the disk at 0.9 reserves, none was refused even without the fix.

**Cost.** If the shard's size is overestimated, the move waits although it would fit. The shard has two current voters meanwhile.
