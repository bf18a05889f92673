# Most admitted actions of pooled Redis clients broke in an overload

**Found by** the model-run test of overload. `overload-redis` and `overload-redis-pooled` failed 44 to 65% of the admitted actions after a write, and their verdict ignored that.

**Causes.** A model in virtual time, now the test, showed three.

1. A later step is recognized by arriving soon after a reply. At 1,500 replies per second, a new action arrives as soon after one.
2. A connection kept the very low rank of its arrival time, and a pool passed that rank on to new actions. Only a level that refused every later step too could end that loop.
3. The control loop's peaks refused even the promptest steps.

**Fix.** While it sheds, the sidecar releases the last replies of pipelines at common instants, so later steps arrive in the first part of each interval. Input in the first
eighth is admitted through the peaks, for at most 1.25 inputs per released reply, and at most twice the fraction that the levels have admitted lately. A connection keeps a
rank of an eighth of the fraction that admitted it. Both scenarios now require at most 10% broken actions and a refusal p99 of 100 ms.

| Variant in the model: 500 actions/s, five times that for 8 s, up to 1.2 ms between steps | Broken, rotating pool | Broken, LIFO pool |
| --- | --- | --- |
| Before | 62% | 69% |
| Common instants alone | 56% | 14% |
| A bound on the peaks alone | 73% | 68% |
| Both | 24% | 11% |
| Both, and the kept rank | 0.1% | 0.6% |

**Not kept.** Counting the probable later steps as in progress changed nothing once the rest was in place. A fixed window of 2 to 6 ms, with longer intervals for a backlog, broke 7 to 20% in five
runs of 6 or 7 s on real processes, mostly in the first second: the steps of one release take about 50 µs each to return, so they need a share of the interval.

**Runs** on a quiet machine with 32 vCPUs, at `--rate 632`. No answer was wrong.

| Scenario | Seed | Broken | Goodput | Timeouts | Refusal p99, ms | Admitted p99, ms | Recovery, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `overload-redis` | 3521809793 | 5.6% | 0.82 | 0 | 35 | 1,690 | 0 |
| | 2169028046 | 1.2% | 0.80 | 0 | 33 | 1,250 | 0.25 |
| | 2131922136 | 2.3% | 0.97 | 0 | 31 | 946 | 0.25 |
| `overload-redis-pooled` | 2703410378 | 3.3% | 0.84 | 0 | 35 | 1,630 | 0.25 |
| | 2700229833 | 2.5% | 0.89 | 0 | 32 | 1,330 | 0.25 |
| | 3590252100 | 2.7% | 0.89 | 0.03% | 40 | 1,930 | 0.25 |

After a pipeline's finished replies began to leave before each round trip, `overload-redis` (seed 124325303) and `overload-redis-pooled` (4215805466) each broke 0.6%, with a goodput of 1.06 and 0.93, a refusal p99
of 30 and 31 ms and no timeout. `overload-starved-sidecar --rate 400` (3510112297) broke 2.5%, with a refusal p99 of 55 ms.

**What the sidecar cannot know.** A step on another connection, with other keys, differs from a new action only by its timing. If the application works between steps for longer than about
an eighth of the interval, the two are the same input, and no rule admits one more often than the other. With up to 40 ms between steps the model breaks 71%, and broke 83% before. Such an application must keep
its connection (14% in the model, 20% before) or name its actions.

**Tests.** `resp.TestAdmittedActionsOfPoolFinishInOverload`, `TestReleaseAtMostDoublesReplyWaitAndEndsWithShedding` and `TestLastingLevelOverridesProtectionOfLaterSteps`.

**Cost.** While the sidecar sheds and for a second after, a reply waits up to as long again as its pipeline took, and at most 67 ms. The backlog of a burst's start finishes instead of breaking, so
it drains more slowly. Refusal p99 was 8 to 16 ms in [earlier runs](../sidecar-overload.md) on other machines. Up to an eighth of the input passes a deeper level for about 3 s.
