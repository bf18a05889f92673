# A demotion could leave a shard without a working quorum

**Found by** reading, in the model-run test of the operator's tools, and then reproduced in the simulation.

**Symptom.** Two voters had no space for entries, and the third died. When it had returned and the leader had space again, puts were still refused.

**Cause.** The leader demotes a voter only if the others are replicating. A follower that drops entries shows that only once an entry is proposed, and a leader without space
proposes none. The demotion started, and its joint configuration needed the full follower for every entry.

**Fix.** If a remaining follower's disk is exhausted, the leader first commits an entry, unless one committed in the last 5 s, and demotes only with none in flight.

**Rejected.** Refusing every demotion beside an exhausted disk. Such a disk takes entries down to an eighth of its reserve, and the repair that follows is one way to give the shard space.

**The rest of the suspicion is no bug.** A demotion keeps the leader and one follower, so the leader's link is the only one that matters, unlike in the [status](status-misses-follower-partition.md).
`node remove` only [marks a voter](retired-intact-disks.md), which then passes the same checks. A remaining voter that fails during a demotion stops the shard, as it would just after one.

**Tests.** `TestDemotionWaitsForRemainingVoterThatTakesNoEntries`, with a planted bug in `test/mutation`, and `TestDemotionProceedsWhileRemainingVoterTakesEntries`.

**Cost.** Such a demotion can take one more round of the controller.
