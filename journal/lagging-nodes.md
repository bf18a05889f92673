# Nodes that lack some of their CPU time

**The release of leaderships that this entry describes was removed,** because it was worse on real machines. Commits 35bc0981 and 901fb7b4 added it, e16a622a has its last form, and
"health: remove the release of leaderships" removed it.

## Problem

In [the rehearsal](rehearsal.md), a machine that lost 54% of its CPU time shed load for 14 s before the gateways evicted it. Their probes skip the request queue, and its shedding
held the delay just below what they call slow. Others that lost 30 to 50% were never evicted, and their users had the slowest actions.

## Options

| Option | Verdict |
| --- | --- |
| Lower the gateways' threshold | Rejected on paper. With 2 or 3 of 24 machines starved at any time, and probations of up to 320 s, up to a third of the nodes would lead nothing |
| Let the controller balance leaders by utilization | Rejected: its rounds are up to 5 s apart, and the starved machines changed every 10 to 60 s |
| The node gives up a quarter of its leaderships per half second, and the controller gives it none back during a probation (built) | See below |

The node compares its queue delay with its peers'. Three conditions keep load from being taken for a fault: its throughput is under 1.5 times theirs, which excludes a hot
shard; its demand is the usual one, which excludes a burst; and they shed nothing.

## In virtual time

The real servers ran on modelled CPUs, at 60% of the capacity. One node loses a part of its CPU time for 9 s. A cell has the action p99 in ms from 3 s
on, for five seeds; the baseline is 85 to 185 ms. Three nodes run `chat` and six run `chat-declared`.

| Nodes, CPU time lost | Eviction only | With the release | And with hysteresis |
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

## On machines

The rehearsal's 24 storage machines ran with and without the release alternately, for 50 s each at 1,340 actions/s. They were then about 80% busy, the host's share included.

| Three rounds | Without | With the release |
| --- | --- | --- |
| Action p50, ms | 216, 218, 230 | 299, 240, 246 |
| Action p99, ms | 766, 741, 799 | 1,049, 922, 864 |
| Refused, of 67,000 | 7, 0, 19 | 104, 92, 308 |
| Leader changes a second | 2.2, 2.3, 5.1 | 3.4, 9.6, 6.6 |
| Storage time withheld by the host: mean; worst machine | 13, 14, 16%; 38, 49, 50% | 17, 15, 16%; 58, 53, 54% |

It lost every round. The host withheld a little more in its rounds, and some of its refusals came from starved generators, so the loss may be smaller than it looks. But there is no sign of a gain.
The likely cause, not verified: the model had one starved node beside peers with 40% headroom, whereas here the peers had 20%, the starvation moved, and each transfer added a cold cache and announcements.
A release only to peers of low utilization might keep the model's gain. It was not tried.
