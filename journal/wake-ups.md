# Wake-ups and the cost of a frame

## Problem

With [the event loops](event-loops.md), an unloaded action took 15.1 ms against 12.4 ms at 8f21311, and saturated throughput was 9% lower.

## Conditions

All figures are from 8-vCPU virtual machines that held the servers and the generator. Their host withheld up to half of the CPU, and identical runs differed twofold. Two methods gave usable comparisons:

- **Side by side.** Up to six clusters run at once, each at 12 actions/s for 20 s.
- **Slices.** All processes of one cluster switch variants every 250 ms by the wall clock, for 25 to 50 s. The gateways count calls, request latency and CPU time in the last 200 ms
  of each slice. The standard error is 1 to 2% for throughput, and 2 to 5% for latency. It cannot show an effect that takes longer than a slice to build up.

"Saturated" is `chat` with 64 actions outstanding, and "moderate" is 600 actions/s. The variants were switches in builds that were not committed, unless a commit is named.
Saturated runs left about a fifth of the vCPUs idle. A trace showed woken threads waiting up to 0.4 ms behind their waker while other vCPUs were idle, so another kernel may rank the variants differently.

## The regression

| Side by side, action p50 in ms | Contended host | Round 2 | Round 3 |
| --- | --- | --- | --- |
| 8f21311 | 18.3 | 12.0 | 9.7 |
| With the loops | 19.8 | 13.1 | 10.7 |
| The same without loops | 18.9 | 11.9 | 9.8 |
| Cache misses on the loop | 20.5 | 13.3 | 10.4 |
| No hedges | 20.5 | 12.8 | 10.2 |
| Loops with a standby (kept) | 19.7 | 12.5 | 10.1 |

The loops caused it. A loop that woke appointed the next waiter through a channel, and the runtime then woke a thread. That cost the waker 5 to 19 µs at every hop, before it read the frame.
The shared `epoll` instance was also always registered with Go's poller, so a packet could wake a thread although no loop was waiting.

Now two small `epoll` instances each watch the shared one with `EPOLLONESHOT`. The waiter is parked on one and a standby on the other, and passing the role is one `epoll_ctl`. That recovered half of the difference,
and cut context switches at 50 actions/s from about 50,000 to 37,000 a second. Saturated throughput did not change. The loss at saturation appeared here only with 12 storage nodes: 157,000 to 162,000 calls/s against 177,000 to 182,000.

## Yielding before the wait

A loop without events calls `sched_yield` and polls again. If other threads are runnable, frames accumulate while they run. The loop then handles a larger batch, and no sender has to wake it.

| Slices, against no yield | Saturated, 3 nodes | Saturated, 12 nodes | Moderate: read latency; server CPU | Read latency beside 8 busy loops |
| --- | --- | --- | --- | --- |
| 1 yield | +3% | +17% | −24%; +5% | |
| 3 yields | +3 to +7% | +24 to +37% | −11 to −50%; +5 to +8% | **3.4 to 4.2 times** |
| 10 yields | +8% | +12%, on a quiet host | −13%; +14% | **6.3 times** |
| 10, suspended after one yield of 2.5 ms | +2% | −3% | −16%; +11% | 1.24 times |
| 3, suspended for 4 s at a mean of 2.5 ms over 16 yields | +6% | +7% | −16%; +7% | 0.98 times |
| 3, suspended for 250 ms at that mean over 64 (kept) | +5%; +9% with TLS | +22% | | 1.04 times |

The first version was committed before it ran beside CPU-bound threads. There each yield costs a whole time slice, because a thread that has yielded does not preempt as a woken one does. Single long yields also occur
among servers, so only a slow average separates the two cases. With each role pinned to its own CPUs, 10 yields gained nothing, and lost 4% at saturation. So the yields help only where many server threads share CPUs.

## What did not work

| Variant | Result |
| --- | --- |
| Polling for 200 µs before the wait | Side by side, no lower latency, and 55% more server CPU |
| Polling for up to 1 ms while the loops are 30% busy | No more throughput. At moderate load, 22% lower read latency for 28% more CPU. From 60% busy: 11% for 11% |
| A further loop only after 100 to 200 µs of work | From −5 to +6% |
| Taking 1 to 4 connections per poll instead of 32, or waking a thread when several are ready | From −5 to +6%, and no gain repeated |
| Polling again before the writes, or batches of 1 ms | From −3 to +7%, and no gain repeated |
| Writing each frame at once | −13% on 3 nodes and −23% on 12, and no lower latency unloaded |
| `TCP_QUICKACK` off after each read | Nothing |
| No monitor of scheduler delay | Nothing |
| One timer and a heap for all of a gateway's requests | 8% less gateway CPU at moderate load, nothing unloaded, and −3% saturated with TLS. Commits "gateway: give all executions one timer" and "gateway: give each execution its own timer again" |
| Inline buffers for quorum reads | 127 allocations instead of 320 in `BenchmarkForwardGets`, in the same time. Commits "gateway, wire: allocate less for a quorum read" and "gateway, wire: remove the inline buffers of quorum reads, which saved no time" |

## Smaller changes

- A loop keeps its Go processor while it yields the CPU, and that time did not count toward its 1 ms turn. Counting it cut the latency of saturated requests with writes by 20 to 25% on 12 nodes
  and on `service`, and raised that of reads by 8 to 14%. Throughput changed by −1 to +5%.
- A fast path for short fields decodes 100 gets in 3.9 to 4.5 µs instead of 5.5 to 6.7.

Forwarding without decoding, and an encoding that names a partition once, were not built. The whole codec is about 18% of a saturated gateway, which is under 5% of all processes, and much of that is copying that would remain. Hashing and
routing are 1.2% of a gateway.

## The result

**The targets of twice the throughput and 7 ms are missed on these machines.** The builds include [the default read path](quorum-reads.md#leader-and-witness-everywhere) and that day's changes to storage nodes and the SDK.
The saturated runs alternated and lasted 5 s, at commit ba56970. The unloaded ones ran side by side at 25 actions/s, at bb869c1.

| | 8f21311 | New |
| --- | --- | --- |
| 3 nodes, thousand calls/s. Only the third pair had a quiet host | 295, 257, 417 | 309, 465, 449 |
| 3 nodes with TLS | 331, 341, 276 | 452, 420, 383 |
| 12 nodes | 194, 206, 172 | 278, 243, 259 |
| Unloaded action p50, ms. Before these changes: 13.6, 12.1, 12.5 | 13.0, 10.9, 12.1 | 11.0, 9.5, 10.6 |

| One second's trace at 50 actions/s | Gateways before | After | Storage nodes before | After |
| --- | --- | --- | --- | --- |
| Sends | 2,168 | 2,294 | 6,109 | 4,076 |
| Threads woken | 5,065 | 2,967 | 11,449 | 11,476 |
| `futex` calls | 3,922 | 1,451 | 11,862 | 14,928 |
| `epoll` and `sched_yield` calls, about 1 µs each | 12,068 | 22,678 | 25,498 | 49,427 |

The skeleton makes 3.8 system calls per send, of which 0.6 are `futex`. A gateway makes 13, and also 0.6. A storage node makes 3.7 `futex` calls per send, for its workers, its log's writer and its timers.
A cached read stage now takes about 0.45 ms: 0.12 in the client, 0.14 in the gateway, 0.06 in a storage node, and the rest in four wake-ups. A stage with cache misses or a write takes 0.6 to 1.4 ms.

**An idle gateway still misses its target.** With 30 gateways of each build side by side, it used 316 to 431 µs of CPU a second against 211 to 301 at 8f21311, and 4.4 to 4.6 MiB of anonymous memory against 4.1 to 4.2. These changes added 3 to 4% of CPU.
Most of the difference is the [second source of the gateway list](gateway-list.md), which raises the long polls from about 1.0 to 1.3 a second. Longer polls would delay the detection of a silent source, and were not tried.
