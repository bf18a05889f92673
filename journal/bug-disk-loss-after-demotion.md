# A disk that is lost after another voter's demotion needs an operator (open)

**Found by** seeds of the simulation in which a latent corruption surfaced after a peer's demotion. Commit ad8a500 then kept the seeded faults from that sequence.

**Symptom.** A voter is away and demoted, and one of the other two loses its data. The first returns, as a learner. The shard stays unavailable until `node trust-survivors`. No write is lost.

**Cause.** One of two voters is no quorum. Without the demotion, the survivor and the returned voter would be one. The demotion exists because a rebooted replica needs an
answer from every other voter, so without it any reboot beside a dead node stops the shard.

**Not fixed, and not attempted in code.** The survivor of two voters has every committed entry, so it could force a configuration by itself. That is safe only with proof of three things: its own disk is no
older copy, the other disk never returns, and the other voter has applied no promotion that gives it a quorum with the learner. An empty directory proves none of them, because it may be an unmounted volume. A wrong guess creates
[a second group](bug-second-group.md), which is worse than the outage. A node that quarantines its own data could give the second proof; that is the case to start with.

**The seeded faults stay as they are.** A seed must recover without a command, and two replicas of three have failed here at the same time.

**Tests.** `TestExpectedFailureDiskLossAfterDemotionNeedsOperator`, which also reads every acknowledged write after the command, and `TestDiskLossAfterDemotionLosesNoWrite`.
