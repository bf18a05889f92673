# Two planted bugs of the recovery rules showed only in some runs

**Found by** a run of `.ci/run`.

**How it showed.** `listen_to_retired_node` failed its test with a write of unknown outcome instead of the expected text. In up to 20 repetitions of each planted
bug, it did so twice, and `trust_quorum_behind_learner` survived five times.

**Cause.** The check ran each test once, but the simulation does not fix the order of goroutines. A retired node that is heard can depose the leader before the
test's last assertion. Why the second bug survives some orders was not traced.

**Fix.** The check runs a test up to 10 times, as the other planted bugs get several seeds, and still requires the same text. The tests themselves are unchanged,
and must pass every run without a planted bug.

**Test.** `TestRecoveryTestsDetectMutations`.

**Cost.** It shows that a test can detect its bug, not that it does so in every run.
