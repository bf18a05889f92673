# trust-survivors made a node of an earlier release the second voter

**Found by** the model-run test of the operator's tools.

**Symptom.** The command exited with 0 and the shards stayed down, although a healthy node was available.

**Cause.** The choice of the target ignored `needsUpgrade`. So did the promotion of a ready learner.

**Fix.** Both exclude such a node.

**Test.** `TestTrustSurvivorsChoosesNoOutdatedNode` in `internal/testing/sim`. **Cost.** None known.
