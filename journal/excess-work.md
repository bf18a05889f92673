# Detecting an overload by the work in its queue

## Problem

In [overload-random](random-overload.md), actions with short deadlines timed out instead of being refused. A throwaway test drew 200 workloads for the package's model, with the stages, widths,
timeouts and bounds on callers of that scenario. 26 had over 0.1% timeouts, and the worst had 25 and 34%.

The guess was that the targets were too high for short timeouts. That explained one of the two. Even a target near the usual delay left 24 of the 26. Traces showed two other causes:

- **Callers that wait for their answers hide a burst.** Every real source has a bounded number of callers. Once all have started, the arrivals equal the throughput, so the rate was no longer elevated by the time that the
  delay had stood for long enough. A queue of 190 ms, where 1 ms was usual, went undetected for 1.2 to 1.7 s.
- **Tenants were spared while their cost grew.** Their sum was tested by its arrivals only, and a burst of a few wide actions hardly raises those.

## Design

A server sums the work that has arrived beyond 1.25 times its usual rate since a queue formed. If the delay is growing, and that excess is more than the usual work of the same time, it is overloaded. The backlog of a paused server consists of the usual work, and that
of paused clients is first missing and then in excess, so neither counts. A count stays true when the rate has fallen again.

The threshold for that queue, and the targets, are at most an eighth of the requests' remaining time divided by the stages. The remaining time is a harmonic mean. The lowest recent value did about as well,
but one request could have set it. No target falls below the one that protects steady flows.

## Results

The model now counts its outstanding calls, as real servers do. The rows are cumulative, and count workloads of the 200 that the changes were chosen on.

| Variant | Over 0.1% timeouts | Over 1% broken | Goodput below 0.9 |
| --- | --- | --- | --- |
| Before | 19 | 14 | 51 |
| Spared flows are also tested by their cost | 18 | 13 | 49 |
| Excess work, at the old limit | 17 | 10 | 49 |
| **A threshold and targets that follow the timeouts** | 12 | 7 | 48 |
| A sixteenth of the time instead of an eighth | 11 | 5 | 48 |

The last row refused actions after a pause, and lost goodput over a long route. Without the discount of a quarter of the usual rate, the random walk of the excess ended a long constant delay in refusals.

On 200 other workloads, the first column went from 29 to 18, the second from 20 to 8, and the third from 54 to 47. The highest timeout ratio is now 1.1%.

**The cost:** the quiet tenants' success was below 99.9% in 6 of those 127 that isolate them, instead of 3. A mild burst can now be detected some 20 ms before its flow has visibly grown, and five of the six lose about 0.2% of 10 s.

A pause of 200 ms within 2 s after a rise from 45 to 72% of the capacity now causes refusals in 4 of 10 runs, instead of none. Shorter pauses and larger rises behave as before, within one run of ten.

The first version compared the excess with the throughput instead of the usual rate. A sidecar counts its throughput at admission, so a burst raised that bar fivefold, and two of its tests failed.

## Mechanisms that were tried for deletion

Each was removed by itself. The figures are those of the 200 workloads, which have 12, 7 and 47 with all of them.

| Removed | Timeouts, broken, low goodput | Why it stays |
| --- | --- | --- |
| The shorter standing time after a rise of the load | No change | It was deleted at first. With a steady load of 97 to 104% before a burst, the p99 then passed 1 s in 19 of 40 runs, against 2 before and none now |
| The early detection of a burst on a busy server | 12, 7, 47 | `TestQueueAtTheCapacityIsNotExcused` failed |
| The detection of a delay that keeps growing | 12, 7, 47 | The same |
| The pause of the integral while the queue drains | 12, 7, 45 | The same |
| The reset of the excess arrivals | 12, 7, 51 | The same, and `TestBurstSparesOtherFlows` |
| Catching up after a start in an overload | 12, 7, 47 | `TestPauseAfterAFloodRefusesNothing` failed |
| The predicted demand of a flow | 13, 8, 46 | The same. The quiet tenants' median p99 ratio went from 7.1 to 9.0 |
| The detection by a demand above the capacity, in an earlier variant | 17, 8, 46, against 13, 7, 48 | Three workloads lost quiet actions |
| The weight of wide requests | 13, 7, 47 | Its gain is on gateways, which the model lacks |
| The decay of the peak capacity | 12, 7, 47 | Nothing here shows a gain. It is for a server that has lost capacity beside steady flows, which these workloads lack |

The first row was in effect during the others, and made `TestQueueAtTheCapacityIsNotExcused` pass by chance, so its failures prove little. Nothing was deleted.

## What remains

The remaining timeouts come from the burst's first tens of milliseconds. At 8 times the capacity, the 20 ms in which a report reaches the gateways admit 140 ms of work, which an action with a timeout of 200 ms cannot wait for.
