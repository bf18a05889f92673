# Behind a slow link, snapshots timed out and restarted for ever

**Found by** the model-run test of recovery.

**Symptom.** At 170 KiB/s no shard was repaired in 333 s. About 130 snapshots failed, and the link carried 3.1 times the data.

**Cause.** Chunks were sized by the rate limit, at 1 MiB, and eight of them shared the link. They passed their timeout, or the silence looked like a
dropped connection. One late heartbeat also ended a transfer.

**Fix.** A transfer starts with 16 KiB, at most doubles the chunk, and shrinks it so that a round trip takes about 1 s. It checks the peer's liveness only at its
start. The same repair takes 136 s, with no failed snapshot and 1.2 times the data.

**Test.** `sim.TestRepairFinishesBehindASlowLink`.

**Cost.** Up to six more round trips per snapshot. A follower that goes silent between two chunks holds its slot until the chunk's timeout.
