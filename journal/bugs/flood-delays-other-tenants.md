# A flood delays other tenants

**Found by** a model's review of [limits](../limits.md). **Fixed** by [the fair queue](../fair-queue.md) and [its rounds](../idle-rounds.md), except in a flood's first second. In virtual time the quiet p99 is then 28 to 38 ms, against 10.5 alone.

**Symptom.** One gateway, three storage nodes and the clients shared four busy cores, one run each. 500 closed-loop HTTP clients flooded for 10 s of 14, beside a tenant whose p99 alone was 5 ms.

| Flood | The other tenant's p99 | Its refusals |
| --- | --- | --- |
| Gets of 100 KiB | 68 ms | 0 of 2,486 |
| Small gets with a `Via` header, which exempts from pauses | 59 ms | 0 of 2,319 |
| Small gets | 59 ms | 0 of 2,732 |

**Cause.** Tenants share the CPU's queue, and results up to 256 KiB are not paced. The flood's own process competed for the cores too.

**Not changed.** The exemption of proxies and of connections with several tenants is a promise, and a caller can claim it with a header; it made no difference above. The saved free
refusals are bounded, and each variant that was tried broke pooled clients. An HTTP batch that returns 32 MiB takes nearly its tenant's share, so that tenant's other large
gets are refused by the documented rule, and other tenants' are not.

**Failed attempt: pacing from 64 KiB.** `ledger.MaxSmallBytes` was lowered, with 500 readers of 100 KiB. The real runs alternated, on four busy cores, and the quiet p99 alone was 5 to 11 ms.

| Variant | Quiet p99 in virtual time, 10.5 ms alone | Quiet p99 on real processes, ms | Calls served |
| --- | --- | --- | --- |
| Paced above 256 KiB | 27.6 | 30, 49, 38 | 31,600, 30,900, 31,000 |
| Paced above 64 KiB | 13.6 | 18, 18, 27 | 19,900, 17,900, 33,700 |
| Paced above 256 KiB, with values of 1 byte | 16.4, with 100 bytes | 26, 19, 15 | 70,800, 81,000, 82,400 |

Pacing does bring the flood down to about one of small gets, but the check still failed in one run of three. It was not kept:

- The gap follows the delay of all small requests, the reader's own included. So a tenant's batches of small values above 64 KiB would be paced on any busy gateway, down to 32 MiB/s, even with no other tenant.
- The constant is also the allowance in `reserved_response_bytes`, which nodes of earlier releases subtract.

**Failed attempt: a window per tenant.** The flood's connections returned in waves, and 500 results of 100 KiB stood in the queues ahead of the other tenant. On a contended gateway, a tenant's HTTP connections whose previous response had 32 to 256 KiB
took turns within a window of 384 KiB. A turn lasted at most 10 ms, and a request waited for at most an eighth of its timeout.

| Window | Quiet p99 in virtual time, 10.6 ms alone | Flood's reads served |
| --- | --- | --- |
| None | 27.7 | 8,176 |
| 1 MiB | 31.4 | 6,693 |
| 512 KiB | 20.8 to 23.4 | 7,000 to 8,400 |
| 384 KiB | 14.8 to 16.7 | 5,500 to 5,700 |

The window was chosen on this test. A wait for the CPU alone detected the contention too late (28 ms), so shedding counted too. On four busy cores the known issue's script went from
28 to 72 ms (three runs, 3.5 to 5 ms alone) to 7, 10 and 22 ms (6 to 8 ms alone). On 32 idle vCPUs it did not show the issue even without the window.

It was reverted, because a model-run test showed that it was worse than the bug. The window is a queue that no controller sees. An ordinary load of 600 requests per second, gets of 200 KB and small puts, went from a p99 of
about 25 ms to 640 ms and stayed there. Requests of a high priority waited as long behind their tenant's flood. Limiting the window to reads on connections that have ignored a hint was considered: a pool looks the same after any
overload, and refusals would still wait. A fix needs a cost of results in admission control, or a delay that counts only other tenants' requests.

**The first second.** The controller needs tens of milliseconds to react. In that first second the quiet p99 is 100 to 215 ms in virtual time, also with small values. Until the gateway has
read a request, it cannot know its tenant, so only a queue per tenant between parsing and execution could shorten that.

**Failed attempt: turns for every execution.** Each HTTP request took a turn of 100 µs before it ran, with a burst of 2 ms, and the controller saw that wait. The first column has three to eight runs, and the second
two or three on four busy cores, where the quiet p99 alone was 2 to 6 ms.

| Variant | Quiet p99 in the first second, virtual time, ms | Beside gets of 100 KiB, real processes, ms |
| --- | --- | --- |
| None | 94 to 115 | 13, 16 |
| A burst of 2 ms for refusals and accepts, instead of 16 | 43 to 55 | |
| 400 µs pass per CPU delay | 17 to 22 | 4.6, 6.8 |
| A finished request refunds its turn, so only a rise of the concurrency waits; 100 to 400 µs | 59 to 80 | 7.5 to 12 |
| That, without refunds for a closed loop that is being refused | 21 to 39 | 9 to 11 |

Only the plain rate meets the test's 21 ms, and it is unsafe. A steady load above it, or on a gateway that shares its CPU, would stand in that queue, and the controller would shed it without end. The last variant has the same
feedback once a burst has started the refusals. The refund alone is safe but fixes neither test. None was kept.

**Tests.** `sim.TestFloodSparesOtherCalls`, `httpapi.TestFloodOfAdmittedRequestsDelaysOnlyItselfAndUsesTheCPU`, and, expected to fail, `sim.TestExpectedFailureStartOfFloodDelaysOtherTenant`.
