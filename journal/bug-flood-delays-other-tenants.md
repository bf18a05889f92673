# A flood delays other tenants

**Found by** a model's review of [limits](limits.md). **Open.**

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

A fix needs a second threshold on the gateway, and a delay that counts only other tenants' requests.

**Test.** `test/knownissues/security/check_flood_delays_tenants.py`, which is expected to fail.
