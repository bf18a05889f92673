# trust-survivors said "Nothing was changed" after discarding writes

**Found by** the model-run tests of replication and of the operator's tools.

**Symptom.** One shard had no survivor, and the command exited with 4. It had forced the others, so 25 of 200 writes were gone once the nodes returned.

**Cause.** It acted shard by shard, and any rejection in the joined errors became exit 4.

**Fix.** It plans every shard first, and refuses unless all have a plan or are named in `--abandon-shards`. After the first change it prints what has changed, and any error exits with 6.
`init`, and a state update whose earlier attempt has an unknown outcome, had the same mistake.

**Tests.** `TestTrustSurvivorsChangesNothingUnlessEveryShardHasPlan` in `internal/testing/sim`, and `controller.TestRejectionAfterUnknownOutcomeIsUnknownOutcome`.

**Cost.** Recovering some shards while others have no survivor needs the flag, and gives those up for good.
