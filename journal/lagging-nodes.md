# Nodes that lack some of their CPU time

## Problem

In [the rehearsal](rehearsal.md), a machine that lost 54% of its CPU time shed load for 14 s before the gateways evicted it. Their probes skip the request queue, and its shedding
held the delay just below what they call slow. Others that lost 30 to 50% were never evicted, and their users had the slowest actions.

## Options

| Option | Verdict |
| --- | --- |
| Lower the gateways' threshold | Rejected on paper. With 2 or 3 of 24 machines starved at any time, and probations of up to 320 s, up to a third of the nodes would lead nothing |
| Let the controller balance leaders by utilization | Rejected: its rounds are up to 5 s apart, and the starved machines changed every 10 to 60 s |
| The node gives up a quarter of its leaderships per half second, and the controller gives it none back during a probation (chosen) | See below |

The node compares its queue delay with its peers'. Three conditions keep load from being taken for a fault: its throughput is under 1.5 times theirs, which excludes a hot
shard; its demand is the usual one, which excludes a burst; and they shed nothing.

## Measurements

These are in virtual time, with the real servers on modelled CPUs, at 60% of the capacity. One node loses a part of its CPU time for 9 s. A cell has the action p99 in ms from 3 s
on, for five seeds; the baseline is 85 to 185 ms. Three nodes run `chat` and six run `chat-declared`.

| Nodes, CPU time lost | Eviction only | With the release | And with hysteresis (kept) |
| --- | --- | --- | --- |
| 3, 40% | 577, 425, 374, 577, 720 | 440, 378, 315, 358, 520 | 346, 395, 329, 557, 244 |
| 3, 55% | 205, 167, 194, 292, 268 | 350, 346, 477, 464, 602 | 207, 184, 193, 270, 286 |
| 3, 70% | 210, 176, 183, 282, 249 | 224, 161, 179, 268, 243 | 216, 166, 172, 276, 247 |
| 6, 40% | 614, 909, 561, 770, 438 | 154, 172, 344, 354, 362 | 179, 385, 294, 409, 282 |
| 6, 55% | 217, 208, 203, 524, 614 | 329, 243, 208, 234, 242 | 136, 172, 189, 214, 218 |
| 6, 70% | 136, 222, 190, 233, 228 | 209, 217, 185, 240, 199 | 215, 215, 196, 233, 185 |

The first version made the case of 55% on 3 nodes twice as slow. It released just enough to stay below its own threshold and the gateways', where an eviction would have
ended the wait. A node that has begun to release now continues down to a third of that threshold.

Over all 9 s, the median p99 on 6 nodes fell from 667 to 372 ms. On 3 nodes at 70%, both builds refuse 3 to 13% of the actions, all in the first 2 s.
A loss of 40% still leaves p99 at 2 to 4 times its baseline, so the target of 2 times is missed there.
