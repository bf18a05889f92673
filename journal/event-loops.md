# Event loops

## Problem

Saturated `chat` cost 17 µs of server CPU per call on 3 nodes and 48 µs on 24, and an unloaded action took 13 ms. A skeleton with the same
processes, frames, confirmations and fsyncs, but no codec, admission, Raft library or Pebble, cost 12.9 and 30.1 µs with two goroutines per
connection, and 6.3 and 14.5 µs with one `epoll` loop per thread. The targets were twice the throughput of 8f21311 at both sizes, and 7 ms.

**All three targets are missed.** The tree with the loops is no faster than 8f21311. [wake-ups.md](wake-ups.md) has the cause of its latency, and the later changes.

## Conditions

One 32-vCPU AMD EPYC virtual machine runs 4 gateways, the storage nodes and the generator, with fsync, request IDs and the collector on. "Saturated"
is `steady` with `max_outstanding_actions: 200` at a rate that it cannot serve, and "unloaded" is 50 actions/s. Runs last 3 to 7 s after a warm-up of 2 s.
Figures are thousands of calls/s, with the server µs per call in parentheses. Most variants were environment switches in one build. Identical runs differ
by 10% on a quiet host and by 30% on a contended one, so single runs only exclude large effects. No run had a wrong answer.

## First design: one `epoll` instance per loop

Each connection belonged to the loop with the fewest, and there was one loop per two processors. A loop waited either in an ordinary `epoll_wait`
while it was busy, or on Go's poller. "Inline" starts a request on the loop, "send" drops the peer's sender goroutine, and "Raft" processes replicas,
applies included, at the end of the loop's batch.

| 3 nodes, contended host | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| 8f21311 | 754 (21.5) | 857 (19.7) | 773 (20.1) |
| Reader goroutines, no cork | 792 (18.8) | 728 (22.5) | 750 (21.5) |
| Loops, `epoll_wait` | 688 (21.4) | 782 (20.1) | 720 (20.8) |
| Loops, Go's poller | 376 (27.8) | 842 (19.0) | 690 (21.1) |
| `epoll_wait`, inline | 808 (18.4) | 770 (19.9) | 740 (20.0) |
| Go's poller, inline | 848 (18.3) | 740 (19.4) | 844 (18.2) |
| `epoll_wait`, inline, send, Raft | 734 (18.8) | 631 (19.9) | 884 (16.5) |
| Go's poller, inline, send, Raft | 766 (17.4) | 616 (17.7) | 974 (15.8) |

| 3 nodes, quiet host, one run | Saturated | Idle vCPUs | Data on tmpfs | Unloaded p50, ms |
| --- | --- | --- | --- | --- |
| Reader goroutines, no cork | 980 (20.4) | 19% | 1,150 (18.8) | 13.2 |
| `epoll_wait`, inline, send, Raft | 871 (17.0) | 40% | 950 (16.1) | 24.7 |
| Go's poller, inline, send, Raft | 890 (16.8) | 38% | 909 (15.8) | 13.7 |

A call cost 15% less, but throughput fell and more vCPUs idled. A storage node has about ten busy connections, so a fixed assignment probably leaves one loop
saturated. Mixing `epoll_wait` with Go's poller nearly doubled the unloaded latency. The likely cause is that a thread which leaves the runtime's poller and then blocks
in a system call leaves nobody polling for the other loops; that was not verified.

## Second design: one `epoll` instance for all loops

Events are edge-triggered, so any loop can take any connection. Here a further loop started once one had been busy for 250 µs. One run each; the host was
contended in the first column only.

| Variant | 3 nodes | 24 nodes | Unloaded p50, ms |
| --- | --- | --- | --- |
| Reader goroutines, no cork | 817 (22.1) | 484 (49.5) | 12.7 |
| The same, inline and send | 967 (20.9) | 589 (41.0) | 13.4 |
| Loops on Go's poller, inline and send | 930 (19.4) | 594 (39.8) | 15.4 |
| Loops in `epoll_wait`, with a further processor for each | 964 (22.5) | 581 (43.8) | 14.1 |
| Loops in `epoll_wait` after `entersyscallblock` | 830 (24.0) | 617 (40.7) | 13.5 |
| The same, with a further loop only after 2 ms | 877 (22.1) | | |
| The same as two rows above, with Raft on the loops | 995 (21.0) | 635 (39.1) | 13.7 |
| One loop per storage node in `epoll_wait`, with Raft | | 507 (43.2) | |

- **Go's poller stays.** No blocking wait was cheaper, and each needs extra processors or a runtime internal, and a second mode for idle servers.
- **Raft stays on its workers.** On the loops it gained 3% on 24 nodes, and an apply can wait for Pebble, which would stop heartbeats too. The steps other than applying [moved later](write-path.md).
- **`gnet` 2.10.2 was read, not timed.** It has no TLS, does not read control messages and so has no kernel timestamps, and assigns each connection to one loop.

## What is built

- The waiting loop always appoints another before it handles a batch, so a slow handler delays only its batch.
- A handler that must wait passes its loop to a new goroutine. So the decoder and the back-pressure are the same code with and without loops.
- A short read ends a connection's turn, and `EPOLLRDHUP` reports an end of stream that arrived with the data. That removes the read that returned `EAGAIN`.
- Saturated loops queue connections in `epoll`, not goroutines in the run queue, and a busy connection's kernel timestamp is that of its newest segment. Neither
  signal of admission would have seen that queue. So an `eventfd` marker passes through it, and its lag moves `Call.ReceivedAt`. The gateway's monitor of scheduler delay stays,
  because a loop can also wait for a processor, and HTTP has no loops.

- A storage node starts a request on the loop, and only the reads that miss the caches go to a worker. Raft workers and the log's writer send short batches
  themselves. A round of confirmations starts at the end of a batch, so that all its reads share it; that was not timed alone.

`kvbench run faults --secure` passed with seeds 11 and 12: 154 faults and 2.4 million checked operations. Only seed 12 had network and disk-space faults, which bypass
the loops on dialed connections.

## The result

Commit 4ff97df against 8f21311, alternately. It also has the new admission controller, quorum reads and the cgo build. The host was contended only in the first run of 8f21311.

| | 8f21311 | 4ff97df | Ratio of medians | Target |
| --- | --- | --- | --- | --- |
| 3 nodes | 956 (19.9); 1,102 (18.5); 1,122 (18.3) | 972 (19.7); 1,030 (18.8); 1,060 (18.3) | 0.93 | 2 |
| 24 nodes | 402 (58.4); 596 (40.1); 589 (40.3) | 524 (43.6); 549 (41.7); 580 (39.8) | 0.93 | 2 |
| Unloaded p50, ms | 15.4; 13.9; 12.7 | 15.3; 14.7; 14.2 | 1.05 | 7 ms |

The rows "reader goroutines" above have no cork, so they are slower than 8f21311, and overstate what the loops gain over it.

A later build with switches ran twice on a contended host. The loops with inline requests and sends cost less per call than none of them in all four pairs, by 4 to 26%.

| Variant | 3 nodes | 24 nodes |
| --- | --- | --- |
| 8f21311 | 993 (19.1); 912 (19.8) | 418 (59.7); 485 (44.0) |
| As built | 1,019 (19.2); 839 (19.2) | 578 (39.9); 489 (44.4) |
| Reader goroutines, no cork, no inline and no send | 838 (22.3); 913 (20.9) | 388 (54.2); 484 (46.4) |
| No hedged reads | 1,030 (18.7); 880 (18.7) | 472 (43.8); 520 (41.8) |
| With the sender goroutine | | 316 (61.5); 544 (42.2) |
| A further loop only after 200 µs of work | 760 (20.6); 741 (19.7) | 366 (55.0); 447 (48.9) |
| One loop per two processors | 1,073 (17.3); 926 (18.8) | |

Half as many loops was the best variant in both runs. It is not the default, because a gateway on its own machine could then use only half of its processors.

A build with `Loops` set to nil in `internal/node` turns only the loops off. It ran alternately with 4eee98d on a host that was contended in all six runs, so the loops stay until a quiet host decides.

| | With loops | Without |
| --- | --- | --- |
| Unloaded p50, ms | 67; 19.5; 17.8 | 15.6; 16.3; 16.9 |
| Server µs per call at 1,000 actions/s | 39; 39; 36 | 45; 42; 47 |
| Saturated, 3 nodes | 717 (23.1); 753 (20.5); 862 (19.7) | 575 (26.1); 804 (21.9); 817 (24.2) |

## Idle cost

Three clusters of 40 gateways and 3 storage nodes ran side by side on a loaded machine, and were sampled for 30 s.

| Per process | 8f21311 | Before the loops | With them |
| --- | --- | --- | --- |
| Gateway CPU, µs/s | 295 | 396 | 434 |
| Gateway anonymous memory, KiB | 4,179 | 4,364 | 4,376 |
| Gateway threads | 7.2 | 7.1 | 7.3 |
| Storage CPU, ms/s | 32.5 | 36.7 | 37.1 |

## Where the time is

Shares of `perf record -a -g` on saturated `chat` with 3 nodes, on the quiet host. Rows are inclusive, so a row's sends also count under `sendto`.

| | Reader goroutines, no cork | First design on Go's poller, with Raft |
| --- | --- | --- |
| vCPUs of storage, gateways and the generator | 13.8, 5.1, 4.9 | 9.8, 3.6, 4.1 |
| Storage: `sendto` and `recvmsg` | 13% | 14% |
| Storage: Go's scheduler | 7% | 8% |
| Storage: replicas, of which applying | 24%, 19% | 25%, 17% |
| Storage: routing and reads | 17% | 16% |
| Storage: the log's writer | 6% | 6% |
| Storage: flushes and compactions | 6% | 9% |
| Gateway: `sendto` and `recvmsg` | 34% | 32% |
| Gateway: Go's scheduler | 11% | 10% |
| Gateway: decoding | 11% | Not recorded |

The built design beside the skeleton, with its collector on and an ordinary `epoll_wait`. The host was contended; it withheld 28% of the vCPUs in kvgate's run.

| | As built | Skeleton |
| --- | --- | --- |
| Thousand calls/s, and server µs per call | 684, 22.0 | 1,368, 9.4 |
| vCPUs of storage, gateways and the generator | 11.1, 4.3, 3.9 | 9.7, 4.2, 2.1 |
| Storage: Raft, applying, flushes and compactions | 34% | 28%, as a fixed spin |
| Storage: decoding, routing and reads, with the misses | 20% | Not modelled |
| Storage: Go's scheduler; `epoll` | 8%; 2% | 2%; 5% |
| Gateway: Go's scheduler; `epoll` | 16%; 7% | 1%; 13% |

Per call, the first storage row is about 5.4 µs against 1.8, and the second about 3.1 µs against none. Together they are half of the gap.

The wrong guess was that the skeleton's gain carries over. Its frames cost almost nothing but their wake-ups. Here the scheduler is about a tenth of the servers' time, and
more than half of a storage node's is Raft, Pebble and the caches. The generator alone takes 5 µs per call, and twice the throughput leaves about 13 µs for everything.

Hashing and routing once per partition, and forwarding without decoding, were not built. Hashing is under 1% of a gateway, and its decoding is 3% of the servers.

## Where each kind of work runs

| Work | Where it runs |
| --- | --- |
| Decoding, admission, routing, merging of responses, read confirmations and evidence | The loop |
| Gets and scans that the caches answer, in a request of up to 256 operations | The loop, unless requests are waiting for a worker |
| Pages of `SCAN` and `KEYS`, and of a namespace's [changes](../docs/change-feed.md) | A goroutine each, in a queue per namespace, half as many at a time as there are request workers. An entry in the log only commits the time for them |
| Other reads | A request worker. While requests are queued, a spare worker takes the place of each that waits for the disk |
| Short [Redis scripts](../docs/redis-scripts.md#how-a-script-runs) | A goroutine per partition, on at most half of the CPUs. Only their writes reach the log |
| Proposals, appends and acknowledgements of up to 64 KiB | The loop, at the end of its batch, or the log's writer after an fsync |
| Applying entries, ticks, elections and other Raft input | A Raft worker |
| Sending Raft messages | The goroutine that produced them, for up to 128 KiB; otherwise the peer's sender. A worker or the log's writer does not wait for a loop's batch |
| TLS handshakes, requests and responses above 64 KiB, and writes to a full socket | A goroutine of the connection |

Nothing on a loop waits. If a connection must not be read for a while, because its peer does not read its responses, its handler passes the
loop to a new goroutine. The SDK, other operating systems and the simulation run the same handlers on one goroutine per connection.

## Memory of a request

A server keeps each request in pooled memory (`wire.Arena`) until it has responded, so an operation that goes to the log is copied first.
