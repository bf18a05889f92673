# Connections that read no replies delay the same tenant's `GET`: no bug

**Found by** a model-run test, as a lead.

**Method.** 100 connections to one sidecar each sent a pipeline of `GET`: 1,000 of 10 KB, or 100 of 1 MB. Two other connections repeated a `GET` of 100 bytes and one of 100 KB.
The whole cluster had four cores. The table has the slowest call of each of those two, in one run per figure.

| The 100 connections | Values of 10 KB | Values of 1 MB | Under 50 ms again |
| --- | --- | --- | --- |
| Read nothing | 0.4 and 0.4 s; 1.3 and 1.4 s | 0.5 and 1.9 s; 0.5 and 1.5 s | Within 6 s |
| Read everything | 2.8 and 2.8 s | 0.7 and 1.9 s | Within 8 s; with 1 MB, not in the 10 s observed |
| Read nothing, with bddeed1 | 2.0 and 2.7 s | 0.6 and 0.9 s | Within 6 s |

**Why it is no bug.** The delay comes from the reads that the pipelines ask for: it is as long when their replies are read, and it ends without any action of those clients.
Beside the connections that read nothing, every call succeeded, where bddeed1 refused 11, and the sidecar peaked at 434 MiB of its 512.
The [limits](../../docs/redis.md#limits) let a large reply wait for memory for up to `--timeout`. No document promises a tenant a latency beside its own load.

**Not tried.** The same input on the HTTP and binary ports.
