# How reliably the planted bugs are detected

One missed planted bug fails CI, so a model repeated all 87. To save builds, one test executable per package held every planted bug, and an environment variable selected one.

**The 64 bugs with a directed test** ran with `GOMAXPROCS` from 1 to 32 on oversubscribed cores. [One was sometimes reported with another text](bugs/demotion-test-reads-missing-report.md), and
[one was very slow](bugs/retired-node-test-simulates-endless-elections.md). Otherwise about 77,000 runs had no miss. Five slow tests ran 89 to 197 times, and the others at least 371 times.

**The 23 bugs of the seeded simulation** must each show within seeds 1 to 300. The last column takes every seed as an independent draw at the measured rate.

| Bug | Detections | Rate | Chance of a miss |
| --- | --- | --- | --- |
| `discard_log_of_unflushed_child` | 48 of 1,641 | 2.9% | 1 in 7,000 |
| `expire_by_leader_clock` | 21 of 713 | 2.9% | 1 in 8,000 |
| `trust_witness_after_other_host` | 44 of 1,464 | 3.0% | 1 in 9,000 |
| `skip_floor_of_restarted_child` | 21 of 600 | 3.5% | 1 in 40,000 |
| `ignore_witnessed_entry` | 43 of 1,117 | 3.8% | 1 in 100,000 |
| Each other one | | 6.8% or more | below 1 in 10^9 |

One standard error of a rate changes its chance by a factor of 4 to 10. The true chances are lower than the table's, because a seed that has detected its bug does so again in about half of its runs.
A change to the fault kinds or their weights gives every seed other faults, so measure these five again afterwards:

```sh
go test ./test/mutation -v -mutation.run -mutation.all-seeds -run 'TestSimulationDetectsMutations/expire_by_leader_clock'
```

**Not done.** The four bugs that lose writes also end 1% to 3% of the runs early, with a stale read in the audit of replica pairs. Accepting that promise would raise their rates, but would not show
that the history checker finds the loss. More seeds would let a lower rate pass.
