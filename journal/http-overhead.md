# Connections, handshakes and refusals over HTTP

This changes the HTTP part of [the fair queue](fair-queue.md). [docs/limits.md](../docs/limits.md#new-connections) has the behaviour, and
[random-overload.md](random-overload.md#results-with-prompt-accepts) has the runs on the full-size layouts. [idle-rounds.md](idle-rounds.md) later replaced the window of new connections, and bounded the wait of a refusal.

## Problem

In the seeds of `overload-random` whose clients reconnect, other tenants failed, the burst's admitted actions timed out, and seed 3 failed for 20 s after its burst.
Variants at a quarter of the scale, with one CPU per role, showed four causes.

- **New connections had the strict rate of refusals,** about 300 a second on a busy gateway. Every tenant's connections then waited in one kernel queue.
- **That wait did not count toward the timeout,** so a gateway executed requests whose clients had left.
- **A handshake that led to a served request was free.** A delay makes a pool dial, and each handshake costs as much as three requests, so the delay sustained itself. A fleet
  of 60 HTTPS clients served almost nothing for 6 s after a cold start above its capacity.
- **Go's pool finishes a dial after its request has timed out.** The backlog of a burst was therefore served in order, ahead of the connections that were needed.

## The limit

The server's CPU time per refusal, on one core, beside 200 callers on three others. One run each, and the first column ran twice.

| Request | `http.Server` | Own loop | In the kernel |
| --- | --- | --- | --- |
| On an open connection | 37, 38 µs | 26 µs | Half |
| On a new connection | 107, 97 µs | 81 µs | Two thirds |
| With a TLS handshake | 501, 420 µs | 485 µs | Not profiled |

So no server makes a refusal nearly free: its read and its write cost 13 µs. The 84,000 refusals a second of `overload-http-flood` take 2.2 of its 3 gateway CPUs, and 1.1 at that floor.
Such a flood must wait, and its own refusal latency and timeouts miss their targets.

The loop keeps `http.ReadRequest` as the only parser. It has no goroutine, context or header map per response, and it answers invalid requests itself, where the old code
recognized net/http's errors by their text. A model's comparison with the release on 28,000 raw requests differed only in `OPTIONS *`, which now gets 404.

## The flood by arithmetic

A C program with one `epoll` loop, one read and one write per request, and no parser gives the floor. Both servers had one core of a busy machine, beside 800 callers on two others, in runs of 3 s.
This server ran under the profiler, with a constant refusal.

| Body | Floor | Refusals a second | This server | Refusals a second |
| --- | --- | --- | --- | --- |
| 2 KB, two runs | 12.6, 11.1 µs | 80,000, 90,000 | 30.7, 29.1 µs | 33,000, 35,000 |
| 16 KB | 14.6 µs | 69,000 | 36.2 µs | 28,000 |

System calls take 60% of this server's time, the parser 10%, and skipping the body and the deadlines 4% each. Go's poller needs a read that finds nothing before each wait. So a parser of our own without allocations
would save about a fifth, and the rest needs an event loop in place of a goroutine per connection. Neither was built, for this reason:

- `overload-http-flood` needs 84,000 refusals a second for a p99 of 50 ms. That is 1.0 of the gateways' 3 CPUs at the floor, and 2.5 here. The other tenants use 1.1.
- At the floor the gateways would be 70% busy instead of 36% before they served any of the flood. The mean wait in a shared CPU then about doubles, so a p99 ratio of 1.5 would be in doubt even there.
- Making the callers wait is cheaper than any refusal rate: 9,000 callers with a timeout of 2 s reconnect 4,500 times a second, about 0.6 CPUs.

Two ways to spend less on a flood that times out were tried on 32 vCPUs, in one run each with a burst of 8 s. Neither was kept.

| Variant | Steal, s | Gateways' CPU in the burst | Others' p99 ratio | Timeouts |
| --- | --- | --- | --- | --- |
| Neither | 94 | 0.80 | 10 | 88% |
| A refusal that gets no turn is charged for the reconnection | 100 | 0.73 | 8.2 | 90% |
| A refusal leaves after 40% of its timeout, so that six attempts need no reconnection | 116 | 0.83 | 14, and 0.9% failed | 86% |
| Neither, and no [inferred actions](http-actions.md) | 0.1 | 0.87 | 2.7 | 83% |
| The charge, and three refusals per served request | 0.1 | 0.86 | 4.4 | 81% |

In the quiet runs the controller gave whatever the refusals saved to the flood's admitted requests: the goodput was 1.2 and 1.5 times the capacity. So its target and the first second decide the others' p99, not the cost of a refusal.

## Design

- **A connection has a window of 200 µs, and a refusal one of 50 µs.** A refusal that waits delays its own tenant, and a connection that waits delays everyone's.
  A served connection pays for ten more, as a served request does for refusals.
- **Handshakes take turns by remote host, newest first,** and nothing refunds them. The turn comes once the first record is complete, so a peer that sends one byte takes no turn and no slot.
- **While connections wait, none is retired** for its age, its requests or the balance.
- **A connection that has carried two tenants gets the looser window for its refusals.** That restores the bound of 5 ms behind a proxy with four connections, without trusting a header.

The quarter-scale variants have a burst of 8 s and no fault. Each cell is one run, with under 1.2 s of steal time. The third row also has [the first change to the controller](mixed-traffic.md).

| Build | Seed 3 (TLS): others' success | Its p99 afterwards | Seed 18: others' success | Its timeouts |
| --- | --- | --- | --- | --- |
| Before | 88.3%, 96.4% | Normal after 1 and 3 s | 95.4%, 99.4% | 28%, 6% |
| Looser accepts, no refund of handshakes, in order of arrival | 88.6%, 95.7% | Failures for 4 s; 5 times after 6 s | 98.3% | 6% |
| Newest handshake first | 98.9%, 99.8% | Normal after 2 s | 100% | 5% |
| That, and a window of 200 µs for refusals | 96.6% | Normal after 2 s | 99.7% | 8% |

Windows of 50, 100 and 200 µs for connections could not be told apart in the flood: the others' p99 ratios were 2.4 and 3.9, 13.5 and 1.9, and 3.3 and 2.6, against 3.2 and 2.5 before.
The flood's own broken actions rose from about 0.3 to 0.5, because more of its first stages are served and it names no actions.

## What went wrong on the way

- **Closing a handshake after 2 s,** as in the table, would by arithmetic reset real clients when a full port reconnects. The limit is 5 s, so a burst's backlog can take spare CPU time for that long.
  1,800 simultaneous HTTPS clients were all served in 3.0 s. Of 4,000, the 1,952 beyond the port's limit were reset, as before.
- **Counting only connections with a request** toward the limit of three quarters raised another tenant's first call in a flood from under 10 to 13 ms. Only waiting handshakes are left out.
- **The hostile flood of handshakes** still failed 20 of 20 puts, until [a queue by host](bugs/handshakes-of-one-host.md). Its 6,600 goroutines and their buffers hold 170 MiB, so the collector takes 60% of the CPU, and the accept loops fall behind.
  A rate of 15% of the CPU per port failed 17, and letting the port evict from the queue for slots failed 20. Waiting connections would have to hold no goroutine.
- **A bound of 8 MiB on overdue large reads** took the refusal p99 of `TestBurstOfLargeScansIsRefusedQuicklyAndEnds` from under 0.1 to 1.5 s in five of five runs, so it stays at 38 MiB.

## Open

- **A pool that lacks connections stays behind for the whole burst.** Its requests wait in the client until they are nearly due, and each timeout closes another connection.
  The gateway sees little load and refuses nothing, so in seed 3 about 95% of the burst's actions fail. Shedding by the wait of handshakes would let a caller without a token cause refusals.
- **The TLS input buffers were still freed by reflection,** [until later](tls-records.md). By reading, the alternatives seemed worse. Package tls never shrinks a buffer, so measuring its size from our `Read` bounds memory only by closing
  connections, which the Redis protocol cannot do safely. It would also leave each of the SDK's 4,096 connections about 7 KiB, where it now keeps none. Decrypting with the secrets of `KeyLogWriter` needs both directions of a record layer of our own.
- **The code grew by about 370 lines,** which misses the aim of less code.
