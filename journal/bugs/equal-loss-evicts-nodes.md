# The same packet loss on all links evicted one node after another

**Found** in the simulation, while testing the [eviction for lossy replication links](lossy-replication-keeps-leaderships.md).

**Symptom.** With 2% or 10% loss on every link, 40 of 40 runs of 20 s had an eviction. At 2%, runs of 30 s moved 9 to 28 leaderships.

**Cause.** A gateway compared each probe only with the two references of the same round, and those are rarely lost at the same moment. So every node collected late rounds.

**Fix.** A complaint must also stand out against the recent jitter of most of the node's peers: late probes by a factor of 8, and an unanswered one by its length. Also, a heartbeat that
was retransmitted once extends the silence timeout even if it came just too late. Before, that reset the timeout to 200 ms, which is TCP's shortest retransmission timeout.
Of 40 runs each at 0.5%, 2% and 10%, 1, 1 and 0 had an eviction.

**Failed attempt.** Doubling the bound for late probes while requests to a peer had stalled changed nothing. The remaining complaints were about probes that had been lost twice and so counted as unanswered.

**What remains.** A leader whose heartbeats to both followers are lost at once is silent for 200 ms, like a paused one, and is replaced. That happened in 4, 12 and 29 of those 40 runs, the evictions included.
Avoiding it needs a longer timeout for every failover.

**Tests.** `health.TestEqualLossCausesNoLastingComplaint`, `TestEquallyLossyLinksEvictNothing`. `TestEqualLossMovesLeaders` shows what remains.

**Cost.** While a node's peers have lossy links too, its eviction takes longer. After a silence of under 400 ms, a node's next failure is detected after up to 1.6 s for about 4 s.
