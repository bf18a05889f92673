# The test of a reported demotion took a missing report for a recovered replica

**Found by** a run of `.ci/run`.

**How it showed.** The planted bug `report_unsynced_demotion` failed `TestSurvivorsRestartOnceDemotionIsReported` with "shard_id=0 has no leader" instead of the
expected text, in 6 of 181 repetitions.

**Cause.** The test, not the product. The first request after the power loss uses a connection to the previous process and fails. `GetReplicas` omits such a node, and a
missing report is not recovering, so the assertion covered only shard 1. The planted bug stops the shard that is demoted last, which was shard 0 in these runs.

**Fix.** The test requires a report from both survivors and checks each replica in it. It detected the planted bug in 265 of 265 runs, and passed 145 of 145 without it.

**Test.** `TestRecoveryTestsDetectMutations`.

**Cost.** None.
