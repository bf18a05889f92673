# The recovery checks were weaker than the promise

A model-run review of the project's history found checks that were shortened or relaxed. The promise needs 30 healthy seconds that begin within 30 s.

| Check | Finding | Change |
| --- | --- | --- |
| `overload-*` (68be720) | A hold of 10 s in a run of 20 s passed late peaks, and failed recoveries of 10 to 30 s | A hold of 30 s in 60 s. A run takes 40 s more. One of three runs of `overload-ignored-hints` [fails it](steady-p99-drifts.md). So does one of 18 runs of [six more scenarios](../overload-recovery-runs.md). Apart from `overload-paused-leader`, the others were not rerun |
| `burst*`, `overload-30m`, `queue-delay` | No verdict at all | Both bounds are targets, except in the control arms. `TestBurstScenariosCheckTheWholeRecoveryBound` covers this row and the one above |
| Random workloads (2df1f52) | A hold of 4 s, and no check of the concurrency. The share of 95 in 100 applies only to the speed targets, and allows no miss below 20 seeds, so it stays | Each seed also runs with the periods of `burst`, and must meet both bounds. Both runs of seed 1 together take 204 s of one core |
| `overload-paused-leader` (37469ae) | The spare CPUs and the halved load hid a miss | Restored; see below |
| The meter of HTTP clients (ff04029) | The old meter was wrong. It added a request's whole duration to the interval in which it ended, so calls that were outstanding in the burst counted after it. The new one is the time integral that defines concurrency, as for the other clients | None. The product change of that time was not measured by itself |
| `fleet` (42a9df5) | It has no burst and no target, so it never checked the promise. The step-downs at its former load are [not cured](../scaling.md#the-control-plane-fed-its-own-overload) on a machine that is too small | None, and not rerun |
| A miss exits with 0 | That is documented, and the report's `passed` is false. The scripts in test/knownissues read the targets | None |

## Random workloads

With the full periods, 15 of 17 seeds recovered within 0.5 s, and seeds 5 and 5032 never did. Both failed without a burst too: the p99 of seed 5 rose from 19 to over 100 ms.
The workload was not constant. Its conversations start with 4 messages, and a scan returns up to 20, so the load grew with every append. The second run therefore preloads 20 messages, as `chat` does, and
searches for that workload's capacity. Both seeds then recovered in 0.25 s, and seeds 1, 2, 6001 and 6002 within 0.75 s. The other seeds were not rerun. The shortened run is unchanged.

## The paused leader

Alone on 32 vCPUs, with the gateway on one CPU and 600 puts/s of baseline traffic:

| Seed | Others' success | Others' p99 over a baseline of about 2.9 ms | Recovery, s |
| --- | --- | --- | --- |
| 31003, with a hold of 10 s and logging | 100% | 1.39 | 0 |
| 33001 | 100% | **2.16** | 0 |
| 33002 | 100% | 1.63 | 0 |
| 33003 | 100% | **2.15** | 0 |

The recovery bound holds, and no call of another tenant fails. The scenario's target of 2 is **missed in two runs**, by under 0.5 ms. The slowest interval of 250 ms is at the burst's start, with 18 to 29 ms, when
that CPU receives 25 MiB in 100 ms. No fix was tried. `overload/check_paused_leader.py` in test/knownissues shows it.
