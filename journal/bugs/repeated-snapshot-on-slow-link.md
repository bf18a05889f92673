# A backlog on a slow link was taken for a dropped flow

**Found by** seed 2101177 of the simulation, the only failure among 2,000 new seeds.

**How it showed.** After a disk was wiped behind a link of 192 KiB/s, shards were still under-replicated after 2 minutes, in 6 of 60 runs. The learner accepted no entry after
its snapshot, and needed another.

**Cause.** The append that followed the snapshot had 573 KB, which the link carries in 3 s. The sender's writes ended in the socket buffer at once, so it saw no progress, and its ping waited
behind them. A new connection worked, so after 2.8 s it closed the old one, with the append nearly delivered. Each retry was larger. A large request on a slow link failed in the same way.

**Fix.** A server that keeps reading, and has written nothing for 425 ms, answers the ping in advance. It does so only after a ping or a one-way message, because another client may not
expect call ID 0. A client therefore pings before its first fragmented message.

**Wrong guesses.** A snapshot that outlasts the log, and repeated probes. A trace of the Raft messages showed neither.

**Rejected.** Smaller appends leave the same backlog ahead of the ping. The kernel's count of unacknowledged bytes sees nothing behind a proxy, and is not portable.

**Tests.** `sim.TestFollowerReceivesBacklogBehindASlowLink`, and `slow_link_test.go` in `internal/transport`. The seed passes 100 of 100 runs.

**Cost.** At most one frame of 16 bytes per 425 ms on such a connection, and one ping on a connection with large messages. A server of an earlier release reports no progress. Not measured.
