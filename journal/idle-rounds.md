# HTTP work in rounds of the poller

This changes [the HTTP queues](http-overhead.md). [docs/limits.md](../docs/limits.md#work-that-takes-turns) has the behaviour.

## Problem

- **Admitted requests had no order but that of Go's run queue.** Beside 500 closed-loop callers on a gateway with one CPU, another tenant's median get took 13 ms instead of 0.5, and nothing was shed.
  The runtime looks for new input only when its run queue is empty, so the other tenant waited for a whole wave of the flood.
- **Refusals and accepts left in lumps of up to 16 ms,** because their rate was estimated from a past delay.
- **A flood that timed out cost more than its refusals would have.** In `overload-http-flood`, four fifths of the actions timed out and reconnected.
- **Each doubling of the kernel's descriptor table blocked `accept` for 15 to 44 ms.** A process with several threads waits for an RCU grace period there.

## Design

A **round** ends when the process has run every ready goroutine, has offered its CPU to other processes, and has polled the network. A goroutine finds that moment by waiting for an `eventfd` that it
has just written. Each round repays 300 µs of a queue's debt, so another request waits for about that much of each kind of work, and a CPU that nothing else needs stays in use.

[Earlier windows](bugs/flood-delays-other-tenants.md) were unsafe because they held a request while the CPU was idle, in a queue that the controller did not see. A round never does that, and the wait for one counts as the wait for the CPU.

| Work | Rule |
| --- | --- |
| Admitted requests on a gateway | 300 µs per tenant and round, only if the gateway has served two tenants in the last 10 s. A request that must wait is screened first |
| Accepts, and the HTTP port's handshakes | 300 µs per round, in place of the estimated rate |
| Refusals | The estimated rate as before, but for at most a quarter of the timeout. Then 300 µs per round |

Servers also grow their descriptor table once, at the start. Other operating systems have no rounds: there, accepts get half of the CPU time and admitted requests take no turns.

## What each change gains

The script is the former `check_flood_delays_tenants.py`: 500 callers get 100 KiB each, on four cores that the cluster and the clients share. These runs were on a busy machine.

| Change | Measure | Before | After |
| --- | --- | --- | --- |
| The descriptor table alone | The quiet tenant's slowest get at the script's start, ms | 91, 67, 87 | 18 |
| Turns for admitted requests | Its p99 in the script, ms | 8.3, 11.6, 12.9; 10.7 with the table | 5.4, 2.8, 3.1 |
| | Its median beside 500 callers of small gets, ms | 13 | 0.8 |
| | The same beside a CPU-bound process on the gateway's CPU | 59 | 4.6 |
| Those turns, and rounds for accepts and refusals | Its p99 in a flood's first second, in virtual time, ms; 10.5 alone | 88 | 28 to 38 |

**The price is batching.** Those 500 callers got 26,000 gets a second beside another tenant, and 36,000 alone. That is why a gateway with one tenant has no turns.

## Options

| Cost per round of admitted requests | Small gets a second, 30,000 to 36,000 without turns | The other tenant's median, ms |
| --- | --- | --- |
| 2 requests | 14,000 | 0.6 |
| 8 requests | 24,000 | 0.8 |
| **10 requests** | 26,000 | 0.8 |
| 17 requests | 23,000 to 28,000 | 1.3 to 1.6 |

The refusals had a real trade-off. Each row is one run of `overload-http-flood --rate 533` with a burst of 8 s on 32 idle vCPUs, with under 0.4 s of steal time. "Steady" is the other tenants' median p99 of 250 ms
from 1.5 s on, which was 15 to 19 ms before the burst. The second and third rows also had turns for admitted requests.

| Refusals | Steady, ms | Others' p99 ratio | Timeouts | Broken | Goodput | Gateways' CPU |
| --- | --- | --- | --- | --- | --- | --- |
| The estimated rate alone | 39 | 3.2 | 82% | 9.5% | 1.37 | 86% |
| Rounds of 100 µs alone | 31 | 3.7 | 34% | 2.8% | 1.13 | 99% |
| Rounds of 300 µs alone | 39 | 2.9 | 0.007% | 0.1% | 0.92 | 100% |
| The estimated rate, and the whole flood is refused | 24 | 2.1 | 0.01% | 0 | 0.75 | 81% |
| Rounds of 300 µs, and the whole flood is refused | 41 | 3.0 | 0 | 0 | 0.77 | 99% |

Rounds alone would have deleted the estimate of the delay, and took the refusal p99 of `overload-ignored-hints` from 202 to 53 ms. But a closed loop only spins faster: it keeps the CPU full, the controller then admits
less of it, and in virtual time the other tenant's median action rose from 11 to 15 ms. That failed `TestFloodSparesOtherCalls`. The other tenants come first, so the estimated rate stays, and rounds take over only to prevent a timeout.
A flood that sends very short timeouts gets the rounds alone.

These failed:

- **Turns before admission, with the wait counted as queue delay.** The flood's refusals kept that queue long, and the controller shed 3 to 7% of the other tenants' actions.
- **Sleeping after a yield during which another process ran.** Go's timers have a resolution of 1 ms, so the flood timed out as before.
- **A wrong guess:** the descriptor table seemed to explain a p99 ratio of 12 in the flood, since the next run had 3.2. A later run with that change had 16.6.

## Runs

All ran on 32 vCPUs, with a baseline of 6 s, a burst of 8 s and 3 s after it, so they do not show the recovery. `paused-leader` and `large-reads` keep their own baseline and burst. "Old" is df53e39b, which has the descriptor table,
and "first" is 8032ac6d. Bold figures miss a target. The other tenants' success was 100% in each run that has a p99 ratio.

| Scenario and rate | Build | Steal, s | Others' p99 ratio | Timeouts | Broken | Goodput | Refusal p99, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `overload-http-flood`, 533, alternately | Old | 0.2, 0.4, 0.2 | **16.6, 3.6, 4.2** | **84, 83, 79%** | **12, 7.8, 4.9%** | 1.26, 1.30, 1.32 | **2,007** each |
| | New | 0.1, 0.1, 2.1 | **2.6, 2.5, 2.8** | **13%**, 0, 0 | **5.4%**, 0, 0 | 1.10, 1.14, 1.07 | **1,892, 1,704, 1,753** |
| | First | 0.3 | **12.1** | **85%** | **11%** | 1.20 | **2,007** |
| `overload-http-refusals`, 533 | First; new | 0.2; 0 | **4.4; 2.4** | 0 | 0 | 2.3; 2.9 | 11; 4.5 |
| `overload-http-tenant`, 1,600 | First; new | 2.7; 0.1 | **1.9; 2.2** | 0 | 11%; 10% | 0.96; 0.97 | 12; 15 |
| `overload-ignored-hints`, 1,900 | First | 0.5 | **2.8** | 0 | 0 | 3.3 | **202** |
| The same, full periods, seed 32003: recovery in 0 s | New | 20 | **2.0** | 0 | 0 | 2.8 | **229** |
| `overload-paused-leader`, seed 33001 | First | 0 | 1.3 | 0.9% | 1.1% | 0.89 | 1.3 |
| | New | 0, 0, 0.1 | **2.1**, 1.3, 1.4 | 3.7, 2.7, 1.4% | 4.7, 3.4, 1.8% | 0.85, 0.85, 0.88 | 1.4, 2.1, 2.7 |
| `overload-large-reads`, 533 | First | 0.1 | 1.3 | 0 | 0 | 0.78 | None |
| `overload-large-gets`, 900 | First | 0.1 | | 0 | 0 | 1.40 | 6.7 |
| | New | 0.3, 7.2, 0.3 | | 0 | 0 | 1.36, 1.10, 1.30 | 6.4, 7.7, 6.4 |
| `burst-http-retries`, 1,100 | First; new | 33; 8.2 | | 0 | **10%; 7.3%** | 1.14; 1.19 | **157; 81** |
| `burst-http-no-reuse`, 1,100 | First; new | 0.4; 30 | | 0 | 0.1%; 0 | 1.61; 1.37 | **87; 90** |
| `overload-redis`, 632 | First | 0.1 | | 0 | **1.4%** | 1.02 | 29 |
| `overload-starved-sidecar`, 500 | First | 0.1 | | 0 | **5.1%** | 1.00 | **63** |
| `overload-redis-actions`, 632 | First | 0.2 | | 0 | 0 | **0.84** | 1.7 |
| The same, full periods, seed 42001: recovery in 0 s | New | 1.6 | | 0 | 0 | **0.84** | 1.6 |

On four cores of that machine the script's quiet p99 rose from 1.8 ms to 13.8 with the old build, and to 3.5, 3.5 and 4.3 with the new one. Its bound was four times, and `httpapi.TestFloodOfAdmittedRequestsDelaysOnlyItselfAndUsesTheCPU` replaces it.

The rest ran only on six cores of a busy machine, with one CPU for the gateways, the new build and under 0.2 s of steal time. The first run of each row shared its cores with other work.

| Scenario and rate | Measured |
| --- | --- |
| `burst-http`; `-reconnect`; `-slow-readers`, 150 | No broken action or timeout. Refusal p99 **56**; 42; 50 ms |
| `burst-http-node`, 110 | Refusal p99 **224, 97**, 5 ms, against 56 and 75 with the old build. **0.7%** timeouts in the first run |
| `overload-http-short-deadlines`, 300 | Others' success **98.6%** and **0.7%** timeouts, then all succeeded with p99 ratios of **1.9 and 1.8**, against 1.4 and 2.1 |
| `overload-redis-pooled`, 120 | **2.5%** broken, refusal p99 42 ms |
| `overload-large-gets`, 200, on one gateway | Refusal p99 8.6, 8.2, **10.5** ms |
| The same on two, with a storage node killed | **15, 46, 186** ms. In the last, 3% of the other tenants' actions failed. All three shared their cores |

## Why the rest misses

- **The other tenants' p99 follows the controller's target and the first 250 ms.** In the four floods above, their steady p99 is 1.7 to 2.2 times its value before the burst, and that of the first 250 ms is 2.8 to 6.5 times.
  In `http-refusals` and `http-tenant`, storage is then 92 to 94% busy. A window on each gateway cannot help there: by arithmetic the bursting tenant has about one request in flight per gateway. That takes priorities in the storage nodes' queues.
- **The flood's refusal p99 of 50 ms needs 84,000 refusals a second.** With all of their idle time, the gateways' three CPUs sent 52,000. Its timeouts return when that margin is gone, as in the run with the gateways 96% busy.
- **`ignored-hints` has 2,000 callers at 53,000 to 61,000 refusals a second,** so the mean is about 35 ms. Its p99 is the price of the estimated rate, as above.
- **Unnamed actions break** for [the reason given before](http-actions.md#what-remains).
- **The gateways' CPUs are 88 to 98% busy in `burst-http-retries` and `-no-reuse`,** and a tenth of the gateways are stopped for 80 ms at a time, which alone exceeds a refusal p99 of 50 ms.
- The misses of the Redis scenarios and the one of `paused-leader` were not traced. In `redis-actions` storage is 81% busy at the baseline already, so the given rate may be above the capacity.

## Size

The overload code has more lines and constants than in beb1449a, so that aim is missed. Only its queues have fewer constants. The lines include comments and exclude tests, and the constants are the named numbers.

| Part | Lines: beb1449a | Before this change | Now | Constants: beb1449a | Before | Now |
| --- | --- | --- | --- | --- | --- | --- |
| The controller and shedding | 2,176 | 2,615 | 2,741 | 40 | 50 | 53 |
| Pauses and pacers, now the fair queues | 681 | 776 | 968 | 26 | 19 | 22 |
| Memory pools and reservations | 993 | 1,018 | 1,038 | 13 | 13 | 14 |
| Connection and handshake limits | 638 | 964 | 950 | 14 | 19 | 18 |
| Fleet limits, tenant turns, waiters and inferred actions, which are new | 0 | 771 | 773 | 0 | 26 | 26 |

"Before" is 8032ac6d, and "now" includes other changes since. The pauses and the pacer were already gone, and the one further deletion that was tried, of the estimated rate, harmed the other tenants.
