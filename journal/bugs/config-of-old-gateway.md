# trust-survivors exited with 0 although a revocation could be lost

**Found by** the model-run test of the fix for [reused states](reused-cluster-state.md), and a model's review of the known issues.

**Symptom.** A change was committed while the later survivor was down, and both other metadata voters were lost. The command takes the newest configuration of any node or gateway, but
the only copy could be in a gateway that it could not read: one of release 8f21311 or bddeed1, which had no method for it, one that was unreachable, or one that had exited. It printed a line for the first case alone, and exited with 0.

**Fix.** Those releases are no longer supported, and their special case is deleted. The command exits with 7 unless it has evidence that nothing is lost (`survey.mayLackConfig`). Either of these is enough:

- The lost nodes are no quorum of the metadata shard, so a survivor has every committed change.
- Every running gateway answered, and one of them had been listed by a lost node. A change that exited with 0 has waited for that process.

**Rejected.** Exiting with 7 after every loss of the metadata quorum: the common case, in which the gateways kept running, loses nothing, and a warning that always appears is ignored.
Comparing a gateway's uptime with the time of the loss: a survivor that was down does not know that time.

**Cost.** A gateway of beb1449a does not report who listed it, so a fleet of only those gives 7 although nothing is lost.

**Tests.** `TestTrustSurvivorsReportsPossibleLossOfConfig`, `TestRecoveryThatNeedsTheOperatorExitsAsDegraded`.
