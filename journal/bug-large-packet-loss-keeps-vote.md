# A node behind a path that drops large packets kept its vote

**Found by** the model-run test that checks recorded histories under faults, with the [lossy links](bug-lossy-replication-keeps-leaderships.md).

**Symptom.** The node lost its leaderships but stayed a voter, although no large entry could reach or leave it. It was never replaced, so its shards survived no further failure.

**Cause.** A peer was live if it answered heartbeats, which are small. The Raft connection stalled at its first large frame, and each replacement worked until the next one.

**Fix.** Each node sends each peer a ping of 10 KiB every 5 s, on a connection of its own. After 15 s of answered heartbeats without an answered ping, the pair is
[cut in both directions](bug-one-way-cut-keeps-vote.md) until a ping passes. The demotion follows 30 s later.

**Rejected.** Judging by the stalled Raft connection: a demotion needs both other voters' reports, and a follower sends nothing large. A backlog on a slow link also looks the same.

**Test.** `TestNodeBehindPathThatDropsLargePacketsIsDemoted`, for each direction and both, with the node as a leader and as a follower. It was not tried with real packet filters.

**Cost.** One connection and 2 KiB/s per peer and direction. No new message: earlier releases answer the ping too, but send none, so a fault of their outgoing path goes unnoticed.
Nodes whose paths all drop large packets stop, where they could have served small writes until the first large one.
