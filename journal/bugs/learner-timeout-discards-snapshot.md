# The controller removed a learner after 30 minutes although its snapshot made progress

**Found by** the model-run test of recovery.

**Symptom.** A snapshot of 31 minutes was discarded at 96% and started again, so the shard stayed at two voters.

**Cause.** The timeout counted from the learner's first round, waits for a transfer slot included. The discarded transfer ran to its end beside the next one.

**Fix.** The leader reports the most bytes that the follower has accepted in one attempt, and whether the transfer waits for a slot at either end.
The timeout restarts when those bytes rise or the learner's lag reaches a new minimum, and pauses during such a wait. Attempts that keep
failing at one point are therefore still bounded. A transfer ends when its follower is removed.

**Tests.** `sim.TestRepairOutlastsTheLearnerTimeout` and `TestSnapshotEndsWhenItsFollowerIsRemoved`. `placement.TestStuckLearnerIsRemovedAndRetried` keeps the bound.

**Cost.** A field in the replica report, which a leader of an earlier release lacks. A sender's full report is sent in every round while its transfers
advance. A retry that needs over 30 minutes to reach the point of the previous failure starts again once. Not measured.
