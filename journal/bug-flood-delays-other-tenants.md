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
