# Overloads under the whole recovery check

These runs used [the restored check](bugs/recovery-checks-too-short.md): 30 healthy seconds that begin within 30 s. Each is `kvbench run SCENARIO --rate RATE --seed SEED` on e01d5099, alone on 32 vCPUs, with a new seed.
No run had a wrong answer, an election or a refused write that was applied. Where the clients measure it, the concurrency ratio was at most 1.10. Bold figures miss a target.
Steal time is the higher of the report's `peak_stolen_cpus` and the worst interval after the burst.

| Scenario and rate | Seed | Baseline p99, ms | Recovery, s | Goodput over capacity | Broken | Timeouts | Refusal p99, ms | Others' p99 over their baseline | Steal time, CPUs |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `overload-redis-actions`, 632 | 41001 | 832 | 18.25 | 0.68 | 0 | 0 | 4.1 | | 3.0 |
| | 42001 | 594 | **Never** | 0.66 | 0 | 0 | 3.6 | | 0.4 |
| | 43001 | 979 | 0.25 | 0.67 | 0 | 0 | 5.1 | | 4.7 |
| `overload-redis`, 632 | 41002 | 240 | 0 | 1.01 | 1.0% | 0 | 30 | | 0.0 |
| | 42002 | 237 | 0.25 | 0.91 | 1.0% | 0 | 30 | | 0.0 |
| | 43002 | 281 | 0.25 | 0.99 | 2.1% | 0 | 30 | | 0.3 |
| `overload-redis-pooled`, 632 | 41003 | 229 | 0.25 | 1.02 | 0.6% | 0 | 31 | | 1.5 |
| | 42003 | 260 | 0.25 | 0.94 | 1.1% | 0 | 31 | | 0.0 |
| | 43003 | 214 | 0.25 | 1.05 | 0.8% | 0 | 33 | | 0.1 |
| `overload-http-tenant`, 1,900 | 41004 | 44 | 0 | 0.61 | 3.7% | **2.9%** | 1,819 | 1.92 | 0.9 |
| | 42004 | 36 | 5.25 | 0.60 | 2.5% | **7.2%** | 1,909 | **2.73** | 0.0 |
| Invalid: the generator lagged by 80 ms | 43004 | 100 | 0 | 0.60 | 1.1% | **34%** | 1,966 | **5.06** | 5.0 |
| `overload-http-short-deadlines`, 1,500 | 41005 | 30 | 0 | 0.70 | 11.9% | 0.19% | 15 | 1.52 | 0.2 |
| | 42005 | 30 | 0 | 0.66 | 10.6% | 0 | 8.8 | 1.29 | 0.0 |
| | 43005 | 55 | 27 | 0.61 | 4.8% | 0.04% | 23 | **2.26** | 5.0 |
| `burst`, 1,534 | 41006 | 41 | 0.75 | 1.05 | 0 | Not recorded | Not recorded | | 0.1 |
| | 42006 | 40 | 0.75 | 1.06 | 0 | | | | 0.1 |
| | 43006 | 59 | 0.75 | 0.96 | 0 | | | | 4.2 |

Every action of the other tenants succeeded in the six HTTP runs. Steal time can raise a baseline, which makes the recovery check easier, as it probably did for seeds 41001 and 43001 to 43006.

## The misses

**`overload-redis-actions`, seed 42001.** The worst p99 of each 4 s was at most 537 ms until 18 s after the burst. It then rose, passed 1 s from about 26 to 38 s, with unsuccessful actions in at least one interval, and fell to about 650 ms.
So the fleet had recovered, and then [drifted](bugs/steady-p99-drifts.md). The cause was not traced. The baseline load is 0.6 of the given capacity and the goodput in the burst only 0.66, so these clients leave little headroom.
`overload/check_redis_actions.py` in test/knownissues repeats that run.

**`overload-http-tenant`** missed its bound on timeouts in every run. The bursting clients send no timeout, and their refused stages take up to the action's 2 s, which fits [the pauses of connections that ignore hints](bugs/pause-until-timeout.md).
[A later trace](bugs/pauses-add-up-to-timeouts.md) confirmed that the pauses cause timeouts. [The fair queue](fair-queue.md) has since replaced them.

Three earlier runs had at most 0.4% timeouts. To look for a regression, 06e9f0f3, which recorded them, ran with `--duration 3s`, so without a recovery check:

| Seed | Timeouts | Refusal p99, ms | Others' p99 over their baseline | Broken |
| --- | --- | --- | --- | --- |
| 41004, invalid: the generator lagged by 26 ms | **35%** | 1,966 | **2.37** | 2.3% |
| 42004 | 0.19% | 1,221 | 1.39 | 7.9% |

That build can miss too, but only its invalid run did, so a regression is neither shown nor excluded.
