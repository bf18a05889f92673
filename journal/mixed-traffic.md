# Bursts whose actions differ from the usual ones

## Problem

[The loop](overload-loop.md) was tuned on bursts of the baseline's own actions. In a trace of seed 3 of `overload-random`, a gateway never detected a burst of actions of 246 calls beside ones of 4.
It learned the burst as its usual load, and its usual delay rose from 0.2 to 9 ms. Another gateway refused a small tenant whose pool had moved a connection to it.

The package's model got a width, a stage count, a timeout and a bound on callers per source. A throwaway test drew 150 workloads from those, of which 97 have a bursting tenant
that the others must be isolated from. The changes were chosen on the same workloads.

## Changes

1. **A flow has grown only if its growth is a sixteenth of the largest.** Three small flows that appear beside a burst go from 90% success to 100%. It changes none of the drawn workloads.
2. **Beside steady flows, twice the protected delay starts the shedding.** The old threshold was 67 ms for actions of one stage.
3. **A wide request counts as up to four in a queue.** It changes nothing in the model, which has one queue. In the trace, a gateway that shared its CPU with two others had about 9 requests waiting, of the 16 required.
4. **The demand uses the cost of an offered action.** The cost of an admitted one is mostly that of the flows that are not shed. It put a wide burst at a third of its demand, and a cheap one at four times.

| Of the model's workloads | Others below 99.9% | Over 1% timeouts | Goodput below 0.9 | Goodput, 10th percentile | Others' p99 ratio after 1 s: median, 90th percentile |
| --- | --- | --- | --- | --- | --- |
| Change 1 | 5 | 11 | 47 | 0.66 | 2.5, 17 |
| 1 to 3 | 2 | 7 | 46 | 0.66 | 2.5, 12 |
| **1 to 4** | 2 | 8 | 35 | 0.81 | 2.3, 5.9 |

`mixed_traffic_test.go` has a case each for changes 1, 2 and 4.

## What did not help

| Attempt | Result |
| --- | --- |
| Targets that shrink with the requests' remaining time | 22 instead of 23 workloads had over 0.1% timeouts. Most of those come from the onset, before any target applies |
| No learning of the usual delay, and a shorter standing time, while actions grow wider | No change |
| Detection at a quarter of the growth | The median p99 ratio over the whole burst went from 7.5 to 6.4. Not kept, because a pause would start shedding more often |
| Detection at the protected delay itself | A load that grows within the capacity lost 5 to 16% of its actions |
| A lower gain above the target, or a higher one below it | Goodput rose by 0.01 to 0.03 at the 10th percentile, and the others' p99 with it |
| Two thirds of the tolerance instead of half | Goodput rose by 0.02 to 0.03, and the median p99 ratio from 2.3 to 2.45 |

## What remains

The others' p99 over a whole burst of 12 s is still 7.5 times their baseline at the median, against a target of 1.5. The actions that are admitted before detection are at least 60 ms of work, which
drains through the spare capacity in over 1% of the burst. Afterwards, one queue cannot be both 90% busy and as short as at 50%. Both need servers that run steady flows first.

`burst-tenant` had a goodput of 0.84 with half of the tolerance, and 0.85 with three quarters, in one run each with about 60 s of steal time. So the target stayed.
A later run with 0.6 s of steal time had 1.01, on 16 CPUs. The 0.82 of [the fair queue](fair-queue.md) was not reproduced beside it, so the gain cannot be attributed to these changes.
