# A node whose disk reads hung stayed a healthy leader

**Found by** the model-run test of other systems' public bug reports.

**Symptom.** With every `pread` of one node delayed, a third of all puts timed out for as long as the fault lasted. The status was `healthy`, and the node logged nothing.

**Cause.** Reads blocked the request workers, and writes queued behind them. The stall detector saw only fsyncs, the Raft workers and write stalls. Gateways did not complain, because probes bypass the queue.

**Fix.** The store's file system counts the reads in progress in two epochs, from which each tick derives the age of the oldest. Slow reads make the node `slow_disk`.
That rule compares durations with the peers', not busy time as for fsyncs: all voters sync the same entries, but only some of them read. It is off while the node lacks CPU time, so a hot shard still moves nothing.
The Raft log's reads are left out, because one of them can be a whole segment.

**Failed attempt.** Stalling after 1 s, as for an fsync. With every read of all three nodes delayed by 2 s, the cluster had no leader in 22 of 30 samples, and in 20 without any change.
The nodes read at different moments, so each takes its peers for fast. With 8 s for reads, 1 of 13 such runs still lost leaders, probably because Raft workers that wait for a read count as blocked.
They get 8 s too while reads are slow and fsyncs are not, and 4 of 4 runs moved nothing, which is too few to confirm that cause.

**Regression.** The model-run test of the disk fixes killed one node and delayed another's reads: most calls for cached keys failed, where bddeed1 failed none. A read of 8 s, even the expiry scan's, stalled a voter that the quorum needed.
And each handover began a term, whose first entry blocked a Raft worker in a cold read for leftover fragments. So a read alone stalls no node, a shard remembers that it has no fragments,
and a leader with slow reads keeps a shard that has no quorum without it.

**Rejected.** Letting writes bypass the queue: applying a write reads the disk too, and admission relies on every request seeing the workers' delay.

**Tests.** `TestLeaderWithSlowReadsHandsOverItsShards`, `TestEquallySlowReadsMoveNoLeader`, `health.TestReadStallsNodeOnlyAtLongestTimeout`, `health.TestBlockedReadAloneIsNoStall`, `TestSlowReadsKeepRequiredVoterInQuorum`.

**Cost.** Two atomic additions per disk read; not measured. A node that alone reads from a disk that takes over 100 ms is evicted although its idle peers' disks may be as slow.
