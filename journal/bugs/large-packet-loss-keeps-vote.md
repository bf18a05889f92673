# A node behind a path that drops large packets keeps its vote

**Found by** the model-run test that checks recorded histories under faults, with the [lossy links](lossy-replication-keeps-leaderships.md).

**Symptom.** The node loses its leaderships but stays a voter, although no large entry can reach or leave it. It is never replaced, so its shards survive no further failure.

**Cause.** A peer is live if it answers heartbeats, which are small. The Raft connection stalls at its first large frame, and each replacement works until the next one.

**Failed attempt.** b598cff sent each peer a ping of 10 KiB every 5 s, and cut the pair after 15 s without an answer. A model-run test with real packet filters found two faults, and it was reverted:

- It [stopped a cluster whose paths all drop large packets](padded-ping-stops-cluster.md).
- A node whose outgoing packets were dropped got its votes back every 200 s. Its idle links were reopened without memory of the cut, and a learner needs only incoming packets to catch up.

**Rejected.** Judging by the stalled Raft connection: a demotion needs both other voters' reports, and a follower sends nothing large. A backlog on a slow link also looks the same.

**What a fix needs.** Heartbeats must carry each direction's ping result, because a node cannot tell a fault of its outgoing path from one of all paths. Silence may count only
while the other two voters' link passes pings in both directions, so that a common fault which starts or ends unevenly moves nothing. A promotion must wait for a passed ping in each direction, and a log line must name the cause.

**Closed** by [the placement objective](../placement-objective.md). It needed no probe: a voter that is the only one to lag, and has made no progress for 2 minutes, moves to a spare.
If all paths drop large packets, nothing commits and no voter lags. A node that only loses its outgoing large packets keeps up, and stays.
Test: `sim.TestVoterWithLargePacketLossIsReplaced`.
