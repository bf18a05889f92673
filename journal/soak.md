# The soak test

## Problem

No scenario ran for more than minutes, so a slow leak or a drift of the latency could pass them all. A verdict has to tell that from
growth by design: caches fill, a Raft log grows to 1 GiB, and the data set grows for good.

## Design

Options without numbers were reasoned about, not built.

| Question | Choice | Rejected |
| --- | --- | --- |
| What is growth? | Medians of the second and the last quarter, with a ratio and a slack | A fitted slope: filling caches have one, and one spike tilts it. A fixed ceiling: it depends on the machine and misses a slow leak below it |
| When to sample? | At the end of each quiet period | Continuously: bursts would decide the result |
| Restarts reset every leak | One storage node and one gateway are only paused | No restarts: the peers' handling of them is a likely source of leaks |
| A restarted process may be young early and old late | It is compared with the highest early value of its role | Not judging it, which would have missed the first finding |
| A Raft log grows throughout a short run | Its limit starts from the retention | A smaller retention, which `kvgate` has no flag for |
| The size of a burst | A multiple of the rate, which bounds the data | A multiple of a searched capacity |

`TestSoakVerdictNamesExactlyThePlantedGrowth` plants growth of each metric in 100 noisy cycles, and expects that one failure alone.

## Runs

All on 6 shared CPUs with the data in memory, so the latencies say nothing about the product.

| Run | Cycles | Result |
| --- | --- | --- |
| 4 minutes | 14 | Failed: a restarted storage node went from 199 to 1,943 MiB. See [gc-headroom.md](gc-headroom.md#a-heap-goal-of-22-gib-after-a-restart) |
| 5 minutes, after that fix | 15 | Passed. Storage nodes ended at 165 to 172 MiB |
| 6 minutes, 50 KB sessions, 45 actions/s | 15 | Failed with an infinite p99, because the baseline alone overloaded those CPUs. One log grew to 2,460 MiB |
| The same at 30 actions/s, after the fix below | 15 | Passed. No log exceeded 1,082 MiB |

The runs with large values were meant to check the limit on the log, which `chat` reaches only after about 15 minutes. 

## A former leader pinned its log

One node's log grew for six cycles while every shard was fully replicated. A leader tells its log which entries a follower still needs, and
only a leader updated that hint. After a leadership transfer under load the last hint stayed, and since all shards share the segments, nothing
was truncated until the log had 4 times its retention. A replica now clears the hint when it learns of another leader. Clearing it on every
step-down would also do so in a forced re-election, while the follower still needs those entries. `TestFormerLeaderTruncatesItsLog` reproduces it.

The verdict did not report this, because the episode ended and the late median was back at 1,026 MiB. It judges trends; `cycles` in
the report shows such episodes.

## Two hours

Commit 4106fe7 passed with seed 3455139915: 110 cycles, each with a burst, a revision and a fault, and no wrong answer. All 411,777 actions of the quiet periods succeeded.

| Highest sample | RSS, MiB | Goroutines | Connections | Raft log, MiB |
| --- | --- | --- | --- | --- |
| Storage node | 200 | 89 | 29 | 1,073 |
| Gateway | 47 | 72 | 36 | |

No process's median RSS grew by more than 3 MiB. The 8 CPUs were shared with builds and tests, so the action p99, 113 ms early and 52 ms late, could hide a drift.
