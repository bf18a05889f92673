# One ledger for calls and bytes

## Problem

Six limits overlapped: admission's calls and bytes, two memory budgets, a per-node quota, a per-node backlog cap, storage's queue length
and the transport's backlog caps. None knew the others, and only admission knew tenants.

- The per-node quota (32 MiB) exceeded the request budget (24 MiB), so a paused node could take all of it.
- One tenant's slow readers held the response budget. Storage kept reading and sending 4 MiB values that the gateway discarded.
- Storage had no bound on results. It stopped reading a gateway's connection at 32 MiB of backlog, which stalled every tenant.
- HTTP clients that ignored hints spent the gateway's CPU on refusals.

## Design

`internal/ledger` has three pools and one rule, the dynamic threshold of switch buffers: a charge's holders may hold at most 3 times what
is free, or 4 times for an action in progress. [docs/limits.md](../docs/limits.md) describes the behaviour.

- **The tenant and the peer are added.** Separate thresholds need a smaller factor for a node than for a tenant, or one slow node blocks a
  single-tenant cluster's other nodes. The sum gives that with one factor, and also lets a light tenant use the slow node.
- **The small reserve and the lone-transfer exception stayed.** Without them a tenant's own large reads refuse its small ones, and the largest batch never fits.
- **Unconfigured tenants are hashed** to 4,096 accounts. That needs no lock and no eviction; the price is a rare shared account.
- **Lookups use a factor of 1.** Their bucket drains in seconds. With 3, a second tenant would get about 25 at once instead of 50.

The constants in this scope went from 25 to 23, and pausing added 3. That is a small change, because storage's response bound, the
reservation protocol and the eviction step are new. The rules that divide a limit went from six to one.

### Reserving a response of unknown size

| Option | Verdict |
| --- | --- |
| Always a small allowance, then a sized resend | Not built: every large read pays a second round trip |
| Reserve the tenant's recent largest result for each frame | Not built: a mixed tenant's small frames would hold the pool |
| A window per connection, as in HTTP/2 | Not built: 120 nodes would each be promised the same free memory |
| No reservation at the gateway until a response does not fit, then the sized resend | Chosen. Storage always reserves in its own pool |

The price is the onset. Until the first refusal, a node reads as much as its own share, 77 MiB per connection, of which the gateway keeps 35.

### Pausing clients that ignore hints

The gateway reads the headers before it pauses, so a request never waits for another tenant's hint. That is not enough behind a
proxy with a bounded pool, whose connections would all be paused, and whose marked connections the request cap replaces within a second.
So a connection that carries two tenants exempts its address for a minute.

1. Pausing until the executor's hint failed under a quota, whose hint is about 5 ms: 64 connections still caused 12,600 refusals/s.
2. A minimum of 100 ms gave 640/s there, but 2,000 connections (`overload-ignored-hints`) still caused 10,500/s.
3. Scaling the hint by the number of paused connections did nothing. The saturated gateway's queue was 200 ms, so every return came after
   the hint, and none was paused. With the new admission controller, other tenants' success was 5%.
4. The hint is now the level of a leaky bucket of the tenant's refusals. In the same scenario: 2,500 refusals/s, and 96%.

Pooled clients that honour hints but reuse a connection for another call look the same, and are paused too once their tenant is above its share.

## Measurements

Three storage nodes and one gateway on two cores, with the clients on a third, of a 32-vCPU machine whose load average was 25 to 100. So these
are indicative. A quiet tenant ran 200 actions/s of three sequential gets with a timeout of 1 s: 4 s alone, then 8 s beside the other tenant.
Each cell is one run; the quiet p99 alone was 10 to 16 ms.

| The other tenant | Quiet actions failed, before and after | Quiet p99, ms | Peak storage RSS, MiB |
| --- | --- | --- | --- |
| 400 slow readers of 4 MiB | 74%, 0 | timeout; 575 in the first second, then 13 to 36 | 2,975; 237 |
| 2,000 fast readers of 4 MiB | 98%, 0 | timeout; 716 | 2,442; 412 |
| 64 keep-alive clients over a quota, ignoring hints | 0, 0 | 32; 13 (34,000 and 510 refusals/s) | |
| The same with a connection per call | 0, 0 | 46; 15 (7,700 and 505 refusals/s) | |
| One reader of 4 MiB | 0, 0 | 32; 23 (746 and 754 reads served) | 577; 160 |

- Evicting every slow reader at once made their retries read 32 MiB again every 2 s. The quiet p99 of those seconds was 76 to 166 ms. Evicting a
  sixteenth of the pool per second gave 4 to 18 ms.
- Storage's response pool went from 256 to 128 MiB, which halves the onset: peak RSS 528 and 223 MiB with slow readers.
- A gateway's peak RSS under all overloads of `TestGatewayMemory` at once was 198 to 201 MiB.
- `BenchmarkForwardGets`, three alternating pairs: 1,420 to 1,760 ns/call before and 1,406 to 1,749 after, with 49 allocations in both.

## What remains

- The first second of a flood of large reads raises other tenants' p99 far above twice the baseline. The ledger bounds memory, not bytes per second,
  so a tenant that reads large values quickly also takes CPU.
- Scan pages and Redis replies are built before they are reserved.
- A sidecar's HTTP API reserves a response only after its SDK client has received it.
- Under a flood of 4 MiB puts fewer were served than before, in runs of 3 s with small counts: 9 to 17 against 26 on the binary protocol.
- Where the readers saturate the CPU, shedding also refuses small calls of their own tenant: 0 to 40% in ten runs of `TestManyReadersOfOneLargeValue`
  on two cores shared with three busy loops. No limit of the ledger refused one.
