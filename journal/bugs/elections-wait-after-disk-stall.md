# After a stall of all disks, elections waited for another 4 to 5 s

**Found by** the model-run test of client histories under faults. It was a regression from the fix of [elections on slow disks](elections-livelock-on-slow-fsync.md).

**Symptom.** After all three file systems had been frozen for 14 s, some shards had no leader for 4.8 s more.

**Cause.** The wait for a term's votes was 8 times `PeakBlockedTime`. That held the whole stall and decayed over 2 s. It also covered reads, so a hanging read made the wait grow faster than the term aged.

**Fix.** Heartbeats carry a separate `sync_time_ms`: the age of the running fsync or the duration of the one before it, without reads. It falls 250 ms after the disk has become fast or idle.

**Test.** `health.TestVoteTimeoutCoversOnlyPresentSyncs` and `TestElectionResumesWhenStallOfAllDisksEnds`. On real processes, six stalls of 14 s ended with 0.2 to 0.4 s of further outage.

**Cost.** One field in heartbeats. An earlier release omits it, so no campaign waits for such a node's vote, as in that release.
