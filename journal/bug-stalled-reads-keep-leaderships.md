# A node whose disk reads hung stayed a healthy leader

**Found by** the model-run test of other systems' public bug reports.

**Symptom.** With every `pread` of one node delayed, a third of all puts timed out for as long as the fault lasted. The status was `healthy`, and the node logged nothing.

**Cause.** Reads blocked the request workers, and writes queued behind them. The stall detector saw only fsyncs, the Raft workers and write stalls. Gateways did not complain, because probes bypass the queue.

**Fix.** The store's file system counts the reads in progress in two epochs, from which each tick derives the age of the oldest. That age counts toward a stall like an fsync's. Reads that are slow but end make the node `slow_disk`.
That rule compares durations with the peers', not busy time as for fsyncs: all voters sync the same entries, but only some of them read. It is off while the node lacks CPU time, so a hot shard still moves nothing.
The Raft log's reads are left out, because one of them can be a whole segment.

**Rejected.** Letting writes bypass the queue: applying a write reads the disk too, and admission relies on every request seeing the workers' delay.

**Tests.** `TestLeaderWithSlowReadsHandsOverItsShards`, `TestEquallySlowReadsMoveNoLeader`.

**Cost.** Two atomic additions per disk read; not measured. A node that alone reads from a disk that takes over 100 ms is evicted although its idle peers' disks may be as slow.
