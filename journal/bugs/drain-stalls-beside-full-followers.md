# A drain never moved a leader whose followers were on full disks

**Found by** the model-run test of operations.

**Symptom.** With two of three disks full, the third node kept every shard that it led, beside an empty successor.

**Cause.** A leader had to hand over before its exchange, and neither follower was eligible. The learner, which had space, could not lead yet.

**Fix.** If all followers are full, the exchange demotes the leader itself. An outgoing leader already handed over within the joint configuration, and it prefers a voter with space.

**Failed attempt.** Transferring to a full follower first: it handed the shard back before the controller's next round, in 3 of 3 runs.

**Tests.** `TestDrainMovesALeaderWhoseFollowersAreFull`, `TestOnlyAnExchangeMayDemoteTheLeader`.

**Cost.** A new field, which a leader of an earlier release ignores, so there the move still waits. The handover's pause was not measured.
