# A follower behind a slow link did not catch up after its snapshot

**Found by** adding writes to the test of [large rows on a slow link](large-rows-on-slow-link.md).

**Symptom.** At 170 KiB/s, with 50 KiB/s of writes, a snapshot of 6 MiB was installed after 37 s, and the shard was still under-replicated after 130 s. The link stayed full.

**Cause.** Until a follower accepts an append, Raft sends it again at every heartbeat response, with up to 1 MiB of entries. The heartbeats that had queued
behind the first copy were answered before its fsync, and each added another. A slow disk has the same effect: in the simulation a backlog was sent 8 times.

**Fix.** A probe with over 16 KiB of entries is sent empty. Raft sends the entries once the follower has accepted it. The same repair takes 61 s with values of 1 MiB and 66 s with 16 KiB (one run each).

**Wrong guess.** That the transport replaced the silent connection. It was never closed.

**Test.** `sim.TestBacklogIsSentOnceToAFollowerThatAnswersLate`.

**Cost.** One more round trip for a follower that returns with a backlog, or after an election with over 16 KiB pending.
