# One ledger for calls and bytes

[fair-queue.md](fair-queue.md) replaces the pauses, the pacer and the bucket of lookups that are described here.

## Problem

Six limits overlapped: admission's calls and bytes, two memory budgets, a per-node quota, a per-node backlog cap, storage's queue length
and the transport's backlog caps. None knew the others, and only admission knew tenants.

- The per-node quota (32 MiB) exceeded the request budget (24 MiB), so a paused node could take all of it.
- One tenant's slow readers held the response budget. Storage kept reading and sending 4 MiB values that the gateway discarded.
- Storage had no bound on results. It stopped reading a gateway's connection at 32 MiB of backlog, which stalled every tenant.
- HTTP clients that ignored hints spent the gateway's CPU on refusals.

## Design

`internal/quota` has three pools and one rule, the dynamic threshold of switch buffers: a charge's holders may hold at most 3 times what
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

## Second pass: limits on time

The pools bound memory, and the rows that still missed their targets were about CPU time. The figures in virtual time come from
`TestFloodSparesOtherCalls` and variants of it: one gateway, and a quiet tenant with 200 actions/s of five calls and a p99 of 14 ms when alone.

### Large reads

| Option | Verdict |
| --- | --- |
| Only charge response bytes to the flow | Kept, but too slow alone. Hundreds of readers are admitted before the first response has a size, and nine transfers never make a long queue |
| A lowest-priority flow for large results | Not built: it has the same two weaknesses |
| One large read at a time | Not built: that still keeps a core busy all the time |
| A fixed rate of bytes | Not built: it would slow large reads on a server with spare CPU |
| A gap after each large read, in proportion to the delay of small requests | Chosen. A waiting read holds no memory on the storage node |

With 500 readers of 4 MiB and one delay per 64 KiB, the quiet p99 was 26 to 28 ms, and 190 ms in the first second, while the readers got about 50 values a second.
One delay per 32 KiB gives 22 to 23 ms and 36 values. No quiet action fails, even in the readers' own tenant. On a machine with a load average above 100, `overload-slow-reader` went from 98.5% success
to 100%, with a p99 ratio of 2.7, of which the first two seconds are the cause.

### Refusals

- **500 refusals a second was wrong in both directions.** Twelve gateways that share a core allowed 6,000, and an idle gateway paused pooled clients
  that did no harm. The bucket now holds the time of the refusals, which grows with the queue.
- **Free refusals** for served requests spare an open-loop burst on a busy gateway. At first a closed loop earned them too, and its pauses switched on and off: with
  values of 100 KiB it caused 8,000 refusals/s and a quiet p99 of 172 ms. Suspending them while hints are enforced gave under 700/s.
- **Enforcing hints only while the bucket is full** let single early returns through, so the state lasts 2 s.
- **The controller could not see a closed loop.** Its demand never exceeds the capacity, so the target stayed at the limit of 78 ms, and a tenant below a quarter of
  the usage started no overload. 500 callers were all served, and the quiet p99 was 259 ms. Counting growth beside steady flows as excess gave 18 ms.

`overload-ignored-hints` went from 85.8% success at 6,100 refusals/s to 99.55% at 3,400, in one run each with a load average of 40 and of 100. Its p99 ratio was 4.3.
A later run gave 99.66% and 3.9, and one of `overload-slow-reader` 99.43% and 2.7. Every failure of those two was in the first two seconds, and a control
without the readers met every target. So the onset is a real miss.

### The paused leader

The release passed `overload-paused-leader` on few cores for two reasons. The SDK's retries outlasted the failover, and the baseline's small requests fitted in the
memory that puts of 16 KiB leave. With puts of 16 KiB and no retries in the baseline, the release serves 97.5% and today's servers 100%, with a p99 ratio of 1.9.

## Third pass: the rows on real processes

`overload-ignored-hints`, `-slow-reader` and `-paused-leader` still missed. All runs here used 8 cores of a busy 32-vCPU virtual machine, where the baseline p99
varied from 24 to over 100 ms. So the evidence is mostly the other tenants' p99 per 50 ms, and `perf` samples by time.

### What was the measurement's fault

The flood's 2,000 goroutines shared a process with the other tenants' SDK, which sheds load when it is short of CPU. With `burst.source.own_process`, a child sends
the added traffic on half of the generator's CPUs. The lag of that closed loop no longer invalidates a run, so the scenario requires 1,500 refusals a second instead.
The release's servers still fail: 79% success in `ignored-hints` and 97.8% in `paused-leader`. The separate process alone took `ignored-hints` from 82 to 97% success, in one run each, of which the second was shorter.

### Ignored hints

The pauses ended 2 s after the bucket last overflowed, which the pauses themselves prevented. Refusals swung between 3,000 and 27,000 a second, every 4 s.

| Change | Result |
| --- | --- |
| Enforce until the bucket is nearly empty | 4,700 refusals/s, but the gateways stayed at 90% CPU: without a queue a refusal looks cheap, so the pauses shrank |
| Also count each refusal as 1 ms while enforcing | 3,100 refusals/s and 75% CPU. Kept |
| Pause a connection after served requests too | 11,200 refusals/s without the previous row and 1,700 with it, at 85% CPU in both. Not kept |
| Sleep 1, 5 or 12 ms after each accept that raises the connection count | The onset's peak went from 220 ms to 105 to 156, 135 to 225 and 90 to 107. But the wait counts as queue delay, and other tenants were shed in 4 of 6 runs, against 1 of 2. Not kept |
| Keep pauses out of rebalancing, and halve their jitter | No measurable change. Kept, because each closed connection escapes its hint |

The other tenants' failures that remained were the controller's: it shed them at a delay of 1 to 2 ms, because each was above a fifth of the capacity.
[overload.md](overload.md) has the fix.

**Lasting pauses broke `burst-http-retries`.** Its pooled clients need 12 requests for an action, so pauses of 1 s make actions time out, the reconnections
add load, and the pauses persist. The figures are the goodput ratio and the concurrency ratio after the burst, whose bound is 2:

| When pauses begin or end | Goodput | Concurrency |
| --- | --- | --- |
| Never | 1.06 | 1.21 |
| A slow refusal uses several of 200 saved ones | 0.51 | 3.18 |
| 100 are saved quickly and 1,000 slowly | 0.85 to 1.49 | 1.22 to 2.32 |
| Early only while the controller spares some flow | 0.76 to 1.42. A paused tenant looks steady, and is spared | 1.21 to 2.99 |
| A served request cancels a refusal during the pauses | 0.07 to 1.21 | 1.50 to 2.46 |
| A slow refusal uses up to 10 of 20,000 | 0.64 to 1.27 | 1.44 to 3.89 |
| A slow refusal uses 1 of 20,000, but none of the last 2,000. Chosen | 0.71 to 1.39 | 1.17 to 1.26 |

No signal that was tried tells a closed loop from pooled clients once they are paused. So the choice is made before, by the tenant's history.

### Page faults

In `paused-leader`, 70% of the new leader's CPU time went into zeroing huge pages. This host backs memory lazily, so the first access to one takes
about 4 ms, on an event loop or in Pebble's commit pipeline. Without huge pages the p99 ratio was 0.96 to 1.21 instead of 1.16 to 3.13, but they are worth 3 to 13% of the throughput.
So background threads fault the pages in: each memtable, and the Go heap up to 64 MiB beyond its goal. An idle storage node holds that much more.

| Change | Result |
| --- | --- |
| The heap, at full speed | `paused-leader`: 0.70 to 2.06 against 1.03 to 3.35, in four pairs. Small puts' p99 beside 4 MiB puts: 12 to 14 ms against 15 to 19, in three. But a step of the goal took a CPU for 230 ms, and `chat`'s p99 rose to 110 ms meanwhile |
| Memtables, at full speed | Small puts' p99 9 to 22 ms. Removed by "runtimetuning: remove the prefaulting of memtables" |
| Both, at a sixteenth of a CPU each | Kept. Faults on the request path all but left the profile. The memtables' part lowered `chat`'s peak after one 4 MiB put from 98 to 157 ms to 62 to 127, in four pairs |

### Slow readers

A large read left 8 MiB of garbage on the storage node, so 25 reads a second grew the heap by its whole headroom, at up to 22 ms of faults per read.
Pooling the value's copy and the encoded response took the other tenants' p99 in the first 4 s, after the onset, from about 55 to about 27 ms, in two pairs.

With event loops a node's queue delay is so short that about ten reads passed in the first 40 ms, and saturated the gateways. The pacer's slow start
took that peak from 80 to 149 ms to 69 to 148, and was better in three of four pairs.

### Results

Commit bb869c1, seeds 7101 to 7103, with the capacity search. `starved-node` and `throttled-gateway` had `--duration 40s`. Every action of the other tenants succeeded, and no answer was wrong.

| `overload-` | Baseline p99, ms | p99 ratio, at most 2 | Recovery, s | Passed |
| --- | --- | --- | --- | --- |
| `ignored-hints` | 26, 63, 34 | **2.36**, 1.37, **2.52** | 0, 0, 0 | 1 of 3 |
| `slow-reader` | 43, 46, 31 | 0.93, 1.76, **2.41** | 5.5, 0, 8 | 2 of 3 |
| `paused-leader` | 4.1, 3.0, 4.0 | 1.88, **4.04**, 1.23 | 1.25, 2.5, 0 | 2 of 3 |
| `starved-node` | 43, 71, 53 | 1.33, 0.80, 0.60 | 8, 0, 0 | 3 of 3 |
| `throttled-gateway` | 37, 29, 25 | 0.87, 1.52, **just over 2** | 0, 3.5, 7.25 | 2 of 3 |

In each row the misses have the lowest baselines, so the machine's noise helped the passes. The miss of `paused-leader` is one stall of 39 ms, 1.5 s after the
pause; another run had such a stall before the pause.

The earlier missed recoveries of the last two rows did not recur, and nothing was changed for them. A likely cause is in the measurement. In a run without any
fault, the nodes' first flushes and compactions came after 11 s, lasted 7 s and raised the p99 by about half. The baseline ends before that, and a default run reports a recovery of over 10 s as a miss.

Small puts' p99 beside 4 MiB puts was 14.3, 6.5 and 8.0 ms, against 19.8, 12.1 and 21.3 for dd9d6a4 in alternating runs. That includes other changes, and is
still 1.5 to 2.9 times their p99 alone.

## What remains

- Accepting and refusing 2,000 connections keeps two gateway CPUs busy for about 200 ms, in which other tenants' actions take 100 to 170 ms. That is
  just over 1% of a 15 s flood, so it decides the p99. Later intervals still reach twice the baseline.
- A steady tenant that turns into a closed loop first uses its 20,000 saved refusals on each gateway.
- Values of up to 256 KiB are not paced. With 500 readers of 100 KiB the quiet p99 was 83 to 105 ms in virtual time. The controller did not
  protect the quiet tenant, because it had under a sixteenth of the bytes; with that protection it is 29 ms, against 10.5 alone.
- A pause lasts at most 1 s, so N connections that ignore hints still cause about 1.15 N refusals a second.
- On a gateway without spare CPU, pooled clients that honour hints are paused once more than ten of their requests are refused for each one served.
- Scan pages and Redis replies are built before they are reserved or paced.
- A sidecar's HTTP API reserves a response only after its SDK client has received it.
- Under a flood of 4 MiB puts fewer were served than before the ledger, in runs of 3 s with small counts: 9 to 17 against 26 on the binary protocol.

## The exact rules

[The manual](../docs/limits.md) gives the limits and their effects. These are the rules of v0.5.0.

| Pool | Holds | Gateway | Storage node |
| --- | --- | --- | --- |
| Calls | Calls that are admitted and not yet answered | 131,072 | 131,072 |
| Requests | Requests, from their first byte until their response; of HTTP headers, what exceeds 8 KiB while they arrive; of an SDK connection, an incomplete TLS record above 4 KiB. On a gateway, also their unwritten copies to storage | 40 MiB | 64 MiB |
| Responses | Results, from the read until they are written to the socket | 48 MiB | 128 MiB |
| HTTP connections | Apart from those that [wait for a change](../docs/change-feed.md#limits) | 2,048 | |
| SDK connections | | 4,096 | |
| Watchers | Clients' long polls for the gateway list | 16,384 | |

These limits keep a gateway's process under 256 MiB plus its [cached rows](../docs/gateway-cache.md); with TLS, that needs a build with Go 1.26. On a storage node, allow 640 MiB for traffic beyond `--cache-size`,
because a result and its encoding exist together for a moment and the garbage collector needs headroom. A sidecar's HTTP API has
a gateway's pools, and its [Redis connections](../docs/redis.md#limits) have their own. A storage node also holds at most 64 MiB of log entries that it has
received and not processed; their leaders send any others again.

One rule divides each pool. A request is granted if its tenant and its peer then hold, together, at most three times what is
still free. The peer is whatever the transfer waits for: a storage node, an election, or the client's connection. For an action in
progress the factor is four, so new actions are refused first.

| Situation | Largest share for new actions | What still works |
| --- | --- | --- |
| One tenant floods the server | 75% | Other tenants, which divide the rest by the same rule |
| One tenant's requests wait for a slow storage node | 60% | Other tenants, and the same tenant on other nodes |
| One connection does not read its responses | 60% | Other tenants, and the same tenant on other connections |

Two exceptions keep any size from starving the others. Transfers of up to 256 KiB have a further quarter of each byte limit to
themselves, and a transfer passes when it is the only one of its size class. So the largest valid batch always succeeds on an idle server.
Such a transfer counts as at most 75% of the pool, so other tenants keep a quarter.

Connections beyond a tenant's share are not refused, but at the port's limit each new connection replaces the oldest of them. An HTTP connection
is never replaced while its request executes, so a request beyond the share gets 429 if it would leave under an eighth of the connections free or replaceable. An SDK connection and its incomplete requests count for its token's tenant, or without tokens for that of its latest request.

Tenants in the [configuration](../docs/configuration.md) have accounts of their own on a gateway. Other names, and all names on a
storage node, are hashed to 4,096 accounts, so two of them occasionally share one. Weights do not apply to these limits.

| Limit | Value | Past it |
| --- | --- | --- |
| One atomic batch, Redis command, transaction or script | 64 MiB: for example, loading 1 GiB of values, or pushing 30,000 elements to a list with a tagged key of 1 KiB | `too_large` or `ERR`, and nothing is applied. Redis reads have this limit too |
| The writes that a shard applies together | 32 MiB. Beyond that, each request still gets 64 KiB plus 16 times its size | The rest of the request waits behind the shard's other writes. It gets `overloaded` at its timeout, or if not even its next write fits |

A storage node reserves a large value, a Redis reply or the rows of a scan page before it copies them, and refuses the read if its tenant
has no room. The node sends the large responses of the tenant that holds the least first.

A gateway cannot know a result's size in advance. While a tenant has room, the gateway takes whatever storage sends, in one round trip.
Once a response of that tenant has not fitted, and until 2 s after the last one, storage sends it only 256 KiB per request and reports
the size of each further result. The gateway reserves that size and asks again, or refuses the read. Small reads, writes and
other tenants never pay the second round trip.

A gateway discards a storage response that arrives when the whole pool is full. Its reads are refused, and a write in the same
batch may end as `outcome_unknown`. A sidecar charges an HTTP batch for each gateway response as it arrives, and refuses the reads that do not fit.

While a gateway's pool refuses requests, the gateway disconnects clients that have held memory for over a second, if they
and their tenant hold more than is free. It frees about a sixteenth of the pool each second, plus all that exceeds the limit. A slow client that harms no other is left alone until its [timeout](../docs/api.md#limits).

Refusals and the answers to pings and probes cannot be refused. Once 6 MiB of them wait for SDK connections whose sockets are full, the gateway closes those that hold the most.

`--unsafe-disable-overload-protection` removes the three pools' limits and the HTTP port's queues and those of large reads. Quotas and the other queues remain.
