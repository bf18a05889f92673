# A burst of large scans is refused slowly

**Found by** `kvbench run overload` with ten scans of 500 rows per action. **Fixed,** except as under "What remains". [The fair queue](../fair-queue.md) has since replaced the pacer, and lets the scanning actions complete.

**How it showed.** SDK refusals took 1.6 s at p99, and calls timed out.

**Cause.** The pacer accepted every large read and refused it after half of its timeout. The SDK's retries then joined the queue again.

**Fix.** The queue stays long, but the gateway decides before the wait, and an accepted read is nearly always served. The decision uses only the present queues and the pace, so refusals cannot sustain themselves.

- A node reports its queue's wait in the hint of the refusal that gives the read's size. The gateway adds its own, and refuses all of the request's large reads if that exceeds 3/4 of the timeout.
- The hint exceeds the timeout, so the SDK does not retry. HTTP connections are paused for at most 1 s of it, or they would resume together.
- A waiting read reserves its memory at its turn. Before, the pool limited the queue first, with refusals that were retried.
- A batch with several large reads of the same rows waits once for each, so the prediction is multiplied.
- A node's queue can grow while the read waits on its gateway. An overdue read therefore starts out of turn, at a bounded rate.

## Attempts

Commit ab716ee gave an overloaded tenant a queue of 25 ms, and reached 124 ms on a quiet machine. It was reverted: a model-run test found that 16 callers of 1 MiB gets in a loop had 94% of their reads refused
for as long as they ran after a burst. A server cannot tell such callers from an open loop without letting its queue grow.

The steps of the fix, on four busy cores with four gateways, one run each:

| Variant | Refusal p99, ms | Timeouts | Ordinary actions that succeeded |
| --- | --- | --- | --- |
| Before | 1,884 | 3.7% | 59% |
| Refuse by the predicted wait | 1,909 | 0.1% | 95% |
| Multiply it for reads of the same rows | 1,909 | 0.1% | 94% |
| Predict at the lowest pace | 1,950, but 23 with 12 gateways | 0.1% | 93% |
| Start overdue reads | 36 | 0.2% | 97% |
| Predict at 1.5 times the measured gaps. Chosen | 16 | 0.2% | 93% |

The lowest pace refused pools that fitted: 24 callers with a timeout of 1 s, which were served at 120 MiB/s, had 53 failures in 7 s.

## On a quiet machine

32 vCPUs. The first rows are the original input: 5 times the capacity for 15 s, from the baseline's own tenants. The floods come from another tenant.

| Input, seed | Refusal p99, ms | Failed actions | Ordinary actions that succeeded | Recovery, s |
| --- | --- | --- | --- | --- |
| Scans, before | 1,663 | 150 | | 1.75 |
| Scans, 91301 | 49 | 0 | 26% | 1.25 |
| Scans, 91302 | 56 | 15 | 16% | 5 |
| Scans, 91303 | 60 | 10 | 17% | **No healthy 10 s within the 20 s observed** |
| The same seed, observed for 45 s | 86 | 34 | 17% | 0.25 |
| 4,000 gets of 1 MB per second, 91311 | **144** | 0 | 100% | 0 |
| 15,000 actions of two gets of 100 KiB per second, 91312 | 0.3 | 0 | 100% | 0 |

Reads of 100 KiB are not paced, and admission refuses them.

`overload-redis-actions --rate 632` passed with seeds 91321 to 91323: nothing broken, a goodput of 0.65 to 0.75, and recovery within 0.25 s. Before, the first seed had 0.60 and 2.75 s.
`burst --rate 2000` with seed 91331 recovered in 0.75 s before and after, with a goodput of 0.86 and 0.94.

## Four gateways and four storage nodes

On four busy cores, 5% of the actions then timed out. The timers' lateness made the pace lower than predicted, and a read that had waited for 7/8 of its time twice had 25 ms left.
So the measured pace includes the lateness, and a read keeps 250 ms. This change was not run on the quiet machine.

| One run each | Refusal p99 and timeouts before that change | After |
| --- | --- | --- |
| A burst of 24 s | 77 ms, 5.3% | 57 ms, 0.03% |
| 100 s, with a node killed in the middle and a spare for its replicas | 1,950 ms, 5.6% | **848 ms**, 0.15% |
| Three storage nodes, 10 s, with different seeds | 16 ms, 0.15% | **510 ms**, 0.1% |

## What remains

- Almost none of the scanning actions complete, as before: each of their scans waits in the long queue. Those that have written break. Serving an older action first would make the prediction for the newer ones wrong.
- The same tenants' ordinary actions are shed, because they are in the same flow. A lower priority for the scans would separate them.
- At the start of a flood, all gateways fill their queues before the nodes' queues show it, and part of those reads are refused late.
- With four gateways and three live nodes, late refusals are around 1% of all, so the p99 falls on either side. In the run with a kill, nearly all came after it. That case has no test of its own.

**Tests.** `sim.TestBurstOfLargeScansIsRefusedQuicklyAndEnds`, `gateway.TestLargeReadsAreRefusedAtOnceIfTheNodesQueueIsTooLong` and `sim.TestActionsOfManyLargeScansCompleteOrAreRefusedAtTheirStart`.
The scenario `overload-large-gets` [now meets its target](../idle-rounds.md#runs) at the start of a flood. `test/knownissues/overload/check_large_gets.py` adds the death of a node.

**Cost.** A read can wait for 7/8 of its timeout instead of half, and overdue reads can add 32 MiB/s per server to the pace. A caller that obeys the hint pauses for longer than its timeout.
The protocol is unchanged: an earlier node reports no wait, and an earlier gateway passes the longer hint on.
