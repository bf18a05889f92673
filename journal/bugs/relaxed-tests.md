# Tests that were relaxed after a failure, or nearly fail

**Found by** a model's review of the history. None of these hid a bug that the checks below could show.

| Change | Verdict | Evidence |
| --- | --- | --- |
| Late expiry from 2 to 500 ms | 2 ms ignored the heartbeat's delay, which the guarantee allows; 500 ms was far too loose | `TestKeyExpiresAtMostOneHeartbeatDelayLate` allows that delay plus 2 ms. It fails if replicated time lags by 5 ms |
| Contended scripts with a timeout of 30 s | Restored in virtual time, where a busy machine cannot fail it | `TestContendedScriptsFinishWithinDefaultTimeout`: at most 654 ms of 2 s in 40 runs. It fails with a default of 500 ms |
| A zone's return, 180 frames per gateway instead of 66 | Restored as a second case | 36 gateways and 200 clients: ratios of 1.25 to 1.62 in 40 runs, against 2 |
| `make test-race` on one thread | Required by Go 1.26.8 | Eight goroutines that loop over `<-time.After(0)` in one bubble, without any code of this project, crashed the detector in 3 of 3 runs on four threads, and in 0 of 2 on one |
| A queue's scan steps, one per command | The bound was wrong | 250, 1,000 and 4,000 rounds of five commands take 5,988, 23,988 and 95,988 steps. 1,000 rounds take the same after 250,000 pushes and pops. `TestQueueStepsPerCommandAreConstant` adds the bound on growth that the replacement lacked |
| Capacity searches that allow 400 ms | By reading: at 100 ms [the burst was barely an overload](../overload-scenarios.md) | A higher capacity raises the offered load and the required goodput. It also raises the baseline's p99, and so the limit for recovery. Not rerun |

The five tests of `kv` that read beside a commit have no bubble, so `make test-race` repeats them on four threads. One such run of the short tests of 17 packages of the data path reported no race.

**Large fleets.** With 150 gateways and 833 clients, the ratio after a zone's return was 1.56 and 1.45. A run with 600 gateways did not finish in 20 minutes; [later ones](returning-zone-at-600-gateways.md) did.

**Margins.** The concurrency ratio of `TestBurstRecoversUnlessPoolsAreLIFO/SDK` was 1.14 to 1.23 in 43 runs, against 1.3. `TestWritesAreAdmittedAtTheRateThatCompactionsSustain` is seeded, and passed 20 of 20.
With random seeds, 2 of its 80 cases had a window at 0.77 and 0.78 of the capacity, against 0.8. Both had slow memtables at five times the capacity. That is [an open bug](write-admission-undershoots.md).

## Two bounds that the fair queue loosened

Commit 69048686 moved both kinds of work to [the fair queue](../fair-queue.md#bounds-that-changed), and changed their tests.

**Lookups without a partition key: restored.** The queue gives each further tenant a burst of its own, so 1,000 tenants got 1,347 lookups at once, each a read on every shard. The earlier leaky bucket allows 200
and is back, with its assertion in `TestOpaqueLookupsAreRateLimited`. `TestLookupsOfManyTenantsShareOneBurst` checks the total.

**Overdue large reads: not restored.** The pacer let 8 MiB and one more read start out of turn, and the queue lets 38 MiB. The reads beyond a lower bound are refused after their whole wait.
`TestBurstOfLargeScansIsRefusedQuicklyAndEnds` has about 1,140 refusals, and allows a p99 of 100 ms:

| Rule | Runs | Refusals after over 100 ms | Refusal p99 |
| --- | --- | --- | --- |
| At most 1.2 s of the tenant's debt (kept) | 4 | 0 | 3.7 to 3.9 ms |
| At most 0.25 s of it | 4 | 14 to 23 | 1.5 s |
| The pacer's separate bucket of 8 MiB, drained at 32 MiB/s | 10 | 29 to 38 | 1.5 s |

By reading, the cause is that actions in progress now overtake an accepted read of a new action until it is overdue. That order is what lets actions of many large scans complete.
`TestExpectedFailureOverdueReadsExceedEightMiB` has the earlier bound, and `TestOverdueWorkStartsUpToABound` the present one.
