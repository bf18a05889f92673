# Pauses make a burst of pooled HTTP clients time out

**Found by** [the model-run overloads under the whole recovery check](../overload-recovery-runs.md#the-misses). **Fixed** by [the fair queue](../fair-queue.md), which replaces the pauses.

**Symptom.** In `overload-http-tenant --rate 1900`, 3 to 7% of the actions timed out against a bound of 1%, and 34% on a contended host.

**Cause.** A build that logged each gateway's `RefusalMeter` twice a second showed two stable states.

- Some gateways stop enforcing hints when the tenant's connections double, and then answer most of its requests. The others mostly pause for 0.1 to 0.5 s, at under 100 connections each. At most 0.25% of the actions time out.
- Every gateway enforces hints for the whole burst. A doubling ends the enforcement, but the bucket is still full, so the next refusal that is not free restarts it with twice the connection limit.
  The limit rises until it is above what the pauses need, 700 to 1,200 connections per gateway. About four in five requests then wait for over 0.8 s, and three attempts exceed the action's 2 s.

In the second state the pauses protect nobody, because these clients start actions at a fixed rate. A gateway refused about 1,100 requests a second with pauses, and about 1,200 without.
The second state appeared under steal time and at a higher rate. No traced run had 3 to 7% timeouts, so that those runs were partly in it is an inference.

The restart cannot just be removed. The 2,000 callers of `overload-ignored-hints` also open their connections while hints are enforced, and only the restart keeps them paused.

## Attempts

Each row is one `kvbench run SCENARIO --rate RATE --seed SEED --duration 1s`, so without a recovery check, alone on 32 vCPUs. The build was 782a1adc with the logging and the variant.
Every action of the other tenants succeeded. The concurrency ratio was at most 1.91, except for 5.86 in the unchanged run with seed 51002, which ended 1 s after its burst like the others. An invalid run is one that kvbench's report marks so.

| Variant | Rule |
| --- | --- |
| Short pauses | A pause lasts at most a third of a second, so three add up to at most 1 s |
| Suspension | After a doubling, enforcement cannot restart for 1 s |
| Release | A doubling ends the pauses in progress, and enforcement cannot restart for 250 ms |

| `overload-http-tenant` | Rate | Seed | Timeouts | Refusal p99, ms | Others' p99 over their baseline | Steal time, CPUs |
| --- | --- | --- | --- | --- | --- | --- |
| Unchanged, invalid | 1,900 | 51001 | 43% | 1,974 | 5.83 | 6.3 |
| No pauses, as a control | 1,900 | 51001 | 0 | 21 | 1.70 | 6.9 |
| Unchanged | 1,900 | 51002 | 0.25% | 725 | 1.10 | 2.3 |
| Short pauses | 1,900 | 51002 | 0.20% | 1,008 | 1.36 | 0.1 |
| Unchanged | 1,900 | 51003 | 0.08% | 1,171 | 1.37 | 0.1 |
| Unchanged, invalid | 2,500 | 52001 | 42% | 1,974 | 3.35 | 1.3 |
| Short pauses | 2,500 | 52001 | 1.5% | 1,044 | 2.07 | 1.0 |
| Suspension | 2,500 | 52001 | 7.8% | 1,925 | 1.71 | 0.3 |
| Release, invalid | 2,500 | 52001 | 18% | 1,950 | 2.44 | 1.6 |

| `overload-ignored-hints --rate 2300` | Seed | Refusals a second | Others' p99 over their baseline |
| --- | --- | --- | --- |
| Unchanged | 51004 | 2,839 | 1.55 |
| Unchanged | 52002 | 5,821 | 1.34 |
| Short pauses | 52002 | 6,250 | 1.49 |
| Suspension | 52002 | 4,903 | 1.44 |
| Release | 52002 | 3,691 | 1.37 |

No variant was kept, and none met the bound at the higher rate.

- **Short pauses** weaken the protection of other tenants, because a closed loop's rate is its number of connections over the pause. In `sim.TestFloodSparesOtherCalls`, the quiet p99 rose from 16 and 19 ms to 34 and 38 ms,
  which fails the test. So does `httpapi.TestPauseGrowsWithTheNumberOfConnections`, with 1,500 refusals a second. Any bound on the sum of a connection's consecutive pauses raises that rate in the same way.
- **Suspension and release** only slow the rise of the connection limit. At the restart, the connections that the pauses have caused are still open, and count toward the next limit.

A fix has to tell a closed loop from pooled clients while both are paused, which [earlier attempts](../limits.md#ignored-hints) could not do either.

**Not tried.** Comparing a tenant's rate of requests before and during the pauses, and ending those that do not lower it.

**Test.** `kvbench run overload-http-tenant`, and `httpapi.TestRefusalsAreImmediateWhileTheCPUHasRoom`.
