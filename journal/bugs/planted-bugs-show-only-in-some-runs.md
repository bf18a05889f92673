# Two planted bugs of the recovery rules showed only in some runs

**Found by** a run of `.ci/run`.

**How it showed.** `listen_to_retired_node` failed its test with a write of unknown outcome instead of the expected text. In up to 20 repetitions of each planted
bug, it did so twice, and `trust_quorum_behind_learner` survived five times.

**Cause.** The simulation does not fix the order of goroutines. A retired node that is heard can depose the leader before the test's last assertion. And a shard
that is wrongly not forced still elects a leader if both voters end their recovery before the learner answers.

**Fix.** The first test gives a failed write the same text, and the second asserts that the shard was forced, which detected its bug in 40 of 40 runs. A first
attempt gave each planted bug up to 10 runs. A model's independent check rejected that as less strict, and found the second cause.

**Test.** `TestRecoveryTestsDetectMutations`.

**Cost.** None.
