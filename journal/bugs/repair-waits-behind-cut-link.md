# A repair waited for a learner behind a cut link, although another spare worked

**Found by** the model-run test of [the moves across a cut link](moves-cross-cut-link.md).

**Symptom.** A voter died, and the spare in its zone had a cut link to a surviving follower. The shards kept two voters, and a second spare was not tried.

**Cause.** An empty spare has no peers, so its cut is unknown until it has a learner. The leader reached that learner, so it was the repair's candidate, but it cannot recover without every voter.

**Fix.** A learner that is not ready and behind a cut link is no candidate while a healthy node has working links to the voters. The repair adds a learner there, and promotes the first that is ready.
The rule applies once the learner's node has been healthy for 20 s, because the peers of a node that has just returned may not have reached it yet.

**Test.** `placement.TestRepairReplacesALearnerBehindACutLink`.

**Cost.** One more copy of the shard. Without a second spare [the repair waits](sole-spare-behind-cut-link.md).
