# The test of a retired node simulated thousands of elections under its planted bug

**Found by** a model's repetition of every planted bug.

**How it showed.** With `listen_to_retired_node`, `TestSurvivorsIgnoreRetiredNodeThatKeepsRunning` ran for 2 s to more than 50 s on one core.

**Cause.** The test, not the product. A leader that hears the retired node starts a new term every 10 ms, and the test looked for that only after 41 writes. The first write and the
search for a leader would also have reported a timeout without the expected text; that was not observed.

**Fix.** The test looks for a restarted term before each write of its loop, and when it ends for any reason. It detected the planted bug in 500 of 500 runs, which took 33 s on four
cores, and passed 200 of 200 without it.

**Test.** `TestRecoveryTestsDetectMutations`.

**Cost.** None.
