# HTTP clients that do not cooperate

## Problem

A plain HTTP client reads no load signal, and its LIFO pool keeps using one connection. With 200 clients on 48 gateways,
some gateways get three times the mean by chance alone, and a burst adds to that. The gateway can do only two things
about it: refuse, and end a connection.

## Rebalancing

Each gateway attaches its smoothed concurrency (calls times latency, half-life 200 ms) to a storage request at most every
100 ms per node, and the response has the fleet's mean. The storage node divides by the number of listed gateways, not of
senders, because the gateways that a concentration has emptied send nothing.

A gateway at ratio r over 1.1 ends the fraction 1 - 1.1/r of its active connections every 250 ms or 16 requests. This is a
probability per response. A shorter age cap was rejected on paper: every old connection would reach it at the same
instant, and the hot gateway would become the coldest. The default age cap went from 60 s to 20 s, so that the caps alone
replace every active connection within the 30 s bound.

All figures are single runs with shortened phases.

On 32 quiet vCPUs, with 48 gateways and 200 clients: 160 actions/s, then 1,335 for 5 s. This build had neither the
16-request rule nor socket timestamps. The capacity search, with steps cut to 2 s, found 267 actions/s although the burst
served about 1,000, so the baseline was far too light and each gateway saw only about 17 actions per window.

| Clients | Rebalancing | Concurrency ratio after the burst | Before it | Recovery | Connections opened |
| --- | --- | --- | --- | --- | --- |
| `burst-http` | Off | 3.07 | 3.00 | 0.25 s | 8,814 |
| `burst-http` | On | 1.79 | 1.81 | 1.25 s | 12,252, with the capacity search |
| `burst-http-retries` | On | 1.77 | 1.73 | 0.25 s | 10,069 |

The caps alone miss the bound of 2, with or without a burst. A rule by time rarely moves a connection within an action,
whose 12 requests take 20 ms, hence the rule by request count. What that gains by itself has not been measured.

The final build on the same machine, with the capacity set to 800: 480 actions/s, then 4,000 for 5 s, then 16 s of the
baseline with a hold of 8 s. The baseline p99 was 100 to 140 ms, so 800 is above the capacity by its definition.

| Scenario | Concurrency ratio after the burst | Before it | Recovery | Burst goodput, actions/s | Connections opened |
| --- | --- | --- | --- | --- | --- |
| `burst-http` with `--http-disable-rebalancing` | 2.53 | 1.96 | 0.75 s | 1,160 | 8,586 |
| `burst-http` | 1.44 | 1.30 | 0.75 s | 1,070 | 11,078 |
| `burst-http-node` | 1.42 | 1.35 | 0.75 s | 1,110 | 12,480 |
| `burst-http-retries` | 1.48 | 1.29 | 0.25 s | 590 | 10,372 |
| `burst-http-no-reuse` | 1.17 | 1.11 | 0.25 s | 1,020 | 241,612 |

Rebalancing is what meets the bound of 2. It misses the aim of 1.3 in the first seconds; the last windows had 1.27 to 1.36.
Its cost was 6% more server CPU per call and 8% less goodput, which single runs cannot tell from noise. The refusal p99
was 74 to 84 ms, far from the aim of 10 ms. Without action headers each of an action's 12 requests is shed on its own,
and goodput halves. No run had a wrong answer or applied a refused write.

Two variants ran only on 12 cores of an overloaded machine, with 16 gateways and a baseline p50 of about 200 ms:
`burst-http-reconnect` gave 1.46 and 0.75 s, and `burst-http-slow-readers` 1.31 and 1.25 s with a peak RSS of 124 MiB.

### With the new overload control

Commit 556aa6d on 8 cores of a busy machine, with 12 gateways and 50 clients: 8 s of baseline, 8 s at five times the given capacity, then 20 s with a hold of 10 s. One run each.
[limits.md](limits.md) describes how the pauses first broke `burst-http-retries`.

| Scenario | Capacity | Concurrency ratio | Recovery, s | Goodput ratio | Broken | Refusal p99, ms |
| --- | --- | --- | --- | --- | --- | --- |
| `burst-http` | 460 | 1.23 | 0.25 | 1.35 | 0.3% | 67 |
| `burst-http-reconnect` | 460 | 1.29 | 0 | 1.38 | 0 | 76 |
| `burst-http-slow-readers` | 460 | 1.30 | 0.25 | 1.36 | 0 | 73 |
| `burst-http-retries` | 460 | 1.28 | 0.75 | 1.74 | 16% | 305 |
| `burst-http-no-reuse` | 360 | 1.13 | 1.5 | 1.08 | 48% | 1,253 |
| `burst-http-node`, an invalid run | 360 | 1.27 | 2.5 | 0.02 | 56% | 1,671 |
| `burst-http-node`, at db9ca37 | 320 | 1.30 | 0 | 1.56 | 0 | 76 |

Without connection reuse, a slowed gateway keeps getting its share of the requests, and they time out there. That scenario first had a concurrency ratio of 7.3, and two changes together
gave 1.16. New connections were paused for a second after the last refusal, which is now 100 ms. And kvbench counted a request's whole duration at its end, so
requests of the burst fell into later windows; it now integrates the outstanding calls, as it does for the other clients.

## Refusing

- A batch was read and decoded before admission saw it, so refusing 100 gets cost more than serving them in the HTTP
  layer: 287 µs, with an error per operation. Admission is now asked with the headers alone, and the call count estimated
  from the length: 42 µs, of which about 35 µs is any request's round trip.
- A refusal with an unread body over 16 KiB closed the connection, which added a reconnection to the overload. Bodies up to
  256 KiB are now discarded.
- A gateway that waits for a CPU has its queue in socket buffers, which net/http does not show. HTTP connections now
  carry the kernel's receive timestamp, as binary ones do.
- At the connection limit, closing the oldest idle connection would race with its client's next request. Instead
  responses close their connections from three quarters of the limit on, so idle ones never fill it.

## Speed of the HTTP layer

`go test ./internal/httpapi -bench Request`: client and server on one core of a busy machine, with a constant executor.
The median of three alternating runs in µs, and their range.

| Request | Before | After |
| --- | --- | --- |
| Get, 16 B | 38 (34 to 47) | 35 (33 to 37) |
| Put, 16 B | 38 (30 to 39) | 35 (34 to 36) |
| Get, 4 MiB | 2,383 (1,680 to 3,543) | 2,708 (2,543 to 3,456) |
| Put, 4 MiB | 4,705 (3,337 to 5,276) | 3,719 (3,697 to 4,364) |
| 100 gets, 16 B | 253 (184 to 293) | 160 (130 to 192) |
| 100 puts, 1 KiB | 927 (561 to 989) | 641 (639 to 770) |
| 10,000 gets, 16 B | 20,975 (12,337 to 22,019) | 10,254 (8,204 to 12,230) |
| 10,000 puts, 16 B | 26,875 (19,163 to 27,757) | 12,650 (10,578 to 16,336) |
| 10,000 puts, 1 KiB | 100,205 (63,404 to 108,824) | 60,289 (59,683 to 65,495) |
| 3 puts in a batch, 4 MiB | 42,266 (41,794 to 62,025) | 48,946 (46,854 to 65,270) |

Single keys are net/http and the kernel. The worst gap was a batch's 2 µs per operation. Responses are now appended
directly instead of by reflection, which also streams within a value; operations and keys come from slabs; and the body
is read 64 KiB at a time. Allocations for 10,000 gets fell from 60,099 to 285. Large values in a batch still cost about
4 ns per byte, in scanning the JSON string and in base64, so they belong in a single put.
