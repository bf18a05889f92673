# A burst of large scans is refused slowly

**Found by** `kvbench run overload` with ten scans of 500 rows per action. **Open.** The attempt below, commit ab716ee, was reverted.

**How it showed.** SDK refusals took 1.6 s at p99, and calls timed out.

**Cause.** The pacer accepted every large read, so its queue stood at half of the timeout. A stage waited for its first scan, had the next refused,
and the SDK's retries joined the queue again. Admission does not see that queue, so nearly every refusal came in the middle of an action.

**Attempt.** `Pacer.Enqueue` refuses a read whose predicted wait is too long. While the refused reads show that the demand exceeds the pace, a refused tenant
gets a queue of 25 ms and a hint beyond its deadline. A request's own reads do not count toward its wait, so a lone batch is never refused at once.

The long hints at first made paused HTTP connections resume together, at half of their timeout, and `TestFloodSparesOtherCalls` failed with a p99 of 24 ms.
So a hint is enforced for at most 1 s, with jitter, which gives 18 ms.

**Measurements.** Three storage nodes, three gateways and the generator shared four busy cores. The burst had 300 actions/s for 10 s, with one run per row.

| Variant | Refusal p99, ms | The same per 250 ms, after the first 1.5 s | Timeouts |
| --- | --- | --- | --- |
| Before | 1,737 | not recorded | 2.9% |
| Refuse by the predicted wait, with long hints and a quarter of the timeout in an overload | 1,556 | not recorded | 0.5% |
| A short queue, with a backlog per tenant that drains all the time | 1,114 | mostly 700 to 1,200: the state switched on and off | 0.1% |
| A short queue, with a backlog that drains in idle time. Committed | 819 | 10 to 319, mostly under 100 | 0 |
| Also refuse the long queue when the overload is detected | 721 | 11 to 762 | 0 |

At 650 actions/s the p99 was 1,827 ms before and 913 after, with 2.0% and no timeouts. Per 250 ms it was 1,300 to 1,950 before, and 16 to 258 after the first 0.75 s.

**What remains.** The first long queue must fill before an overload can be told from one burst that it would absorb. The stages in it take about a second, which decides
the p99 of a short overload. Few of the scanning actions complete, before and after, because reads are refused without regard to their action.

**Test.** `test/knownissues/overload/check_large_scans.py`.

**Cost.** The pace is the same. A single burst that needs over half of its timeout may get errors where a late retry would have succeeded. After an overload, concurrent
callers that ignore the hint keep getting refusals in place of a wait.

**On a quiet machine** with 32 vCPUs, one run each of the full script with different seeds: refusal p99 went from 1,663 to 124 ms, failed actions from 150 to 0, and goodput from
0.08 to 0.12 of the capacity. A fifth of the same tenants' ordinary actions succeeded during the burst. Recovery took 1.75 and 0.25 s.

**Why it was reverted.** A model-run test found that the overloaded state sustained itself. 16 callers read 1 MiB values in a loop without a failure, grew to 200 for 3 s, and
then had 94% of their reads refused for as long as the run lasted. Each refusal of the short queue added to the backlog, which drained only in idle time, and a closed loop leaves
none. That breaks the promise of recovery, which is worse than slow refusals. A next attempt must end the state by evidence that its own refusals cannot produce.
