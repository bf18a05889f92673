# trust-survivors continued from a replaced node's old disk

**Found by** the model-run test of recovery.

**Symptom.** A replaced node was started again beside the one current voter. The command exited with 0, and 40 of 40 keys had their old value.

**Cause.** It took the node list from the first status, which was the outdated node's and lacked the current voter.

**Fix.** `controller/survey.go` asks every given address, and each node and gateway that an answer names, until no new one appears. Gateways answer with their nodes and configuration.
Their descriptors and their retirements of live nodes do not count: once every node that knew of a demotion is lost, the demoted disk is all that is left.

A gateway of an earlier release has no method that returns its configuration, so the command can only compare its revision and name it.

**Test.** `TestTrustSurvivorsFindsCurrentVoterThroughGateway` in `internal/testing/sim`.

**Cost.** Each round of the survey waits 3 s for silent addresses. An admin credential may read a gateway's copy of the state.
