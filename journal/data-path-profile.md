# What is left in the data path

## Problem

Saturated `chat` is 1.3 times the release, against a target of 2. The candidates were forwarding without decoding, grouping a frame's calls by
partition, and the 12 to 30% that a lower `GOMAXPROCS` once gave. `cold` and the idle gateway had possibly become worse than in the release.

**Nothing here reaches the target.** Two constants changed: the length of a loop's batch, and the wait of the gateway list's polls.

## Method

One virtual machine ran the cluster and the generator, at commit 885b2f4, with 1,000 users and 200 actions outstanding. Transparent huge pages were set to `always`, because
page faults otherwise took half of the generator's profile. All processes changed their variant every 200 ms, in a shuffled order, as in [the write path](write-path.md#method).
A ratio is the median over the cycles, against the baseline of the same cycle. The switches were in a scratch build. No run had a wrong answer.

A 24-vCPU machine was tried first. Its host withheld 15 to 60% of the CPU time, and the baseline ranged from 209,000 to 795,000 calls/s. Unless stated otherwise, the figures are from
8-vCPU machines with 0 to 13% steal time.

## The profile

| Share of all samples, one run at 612,000 calls/s | Client | Gateways | Storage nodes |
| --- | ---: | ---: | ---: |
| The whole tier | 22% | 25% | 53% |
| Socket calls | 3.7% | 5.7% | 6.0% |
| Decoding, sizing and encoding of requests and responses, with their copies | 1.8% | 4.8% | 4.1% |
| Allocation and collection, which overlaps the row above | 2.0% | 2.5% | 3.9% |
| Scheduler, `epoll` and yields | 1.7% | 1.7% | 0.8% |

So a gateway with no codec at all would save under 5%, and it would still have to find the keys and copy the values. Hashing and routing are about 1% of a gateway, and a storage node
already looks up consecutive gets of a partition together. Neither forwarding without decoding nor the grouped encoding was built.

## Fewer system calls

Each cell has two machines, with about 45 cycles each. The first row is the baseline against itself.

| Calls/s; CPU per call | `chat`, 3 nodes | `chat`, 9 nodes | `service`, 3 nodes |
| --- | --- | --- | --- |
| Control | 1.01, 0.99; 0.99, 1.01 | 0.99, 0.96; 1.02, 1.02 | 1.00, 0.97; 1.01, 1.04 |
| Batches of up to 1 ms instead of 250 µs (kept) | 1.00, 1.01; 0.98, 0.98 | 1.06, 1.00; 0.95, 0.98 | 1.03, 1.02; 1.00, 0.96 |
| The SDK's writer goroutine takes frames within 520 µs of the last instead of 20 | 1.02, 0.98; 0.97, 1.00 | 0.99, 1.01; 0.99, 0.98 | 1.02, 1.04; 0.97, 0.98 |
| Both | 1.04, 0.99; 0.95, 0.99 | 1.00, 1.04; 0.97, 0.94 | 1.03, 1.04; 0.97, 0.98 |

The gain of longer batches is near the noise. They cut a gateway's sends per action from 14 to 13 on 3 nodes, and from 24 or 25 to 20 or 21 on 9. At 700 actions/s the mean latency of a frame of reads was
0.96 and 1.11 times the baseline's. The SDK's variant cut its sends from 10 to 7 or 8 but hardly its CPU time, and it would add a wake-up to each call of a fast sequential client.

These had only 15 cycles on each of two machines, so a difference under 10% means little:

| Variant | Calls/s |
| --- | --- |
| One loop per gateway | 0.99, 0.95 |
| One loop per server, which polls at most every 300 µs | 0.97, 0.96 |
| Cache misses on the loop | 1.07, 0.91 |
| Cached reads overtake the workers' queue, which would hide its delay from admission | 1.05, 1.01 |

## `GOMAXPROCS`

A local cluster already divides the processors among its servers. To reproduce the excess, storage nodes got 10 and gateways 8 on 8 vCPUs.

| Variant | Calls/s | Voluntary context switches per action, storage nodes |
| --- | --- | --- |
| Baseline | 1 | 9 to 11 |
| Two processors per server | 1.11, 1.11 | 6, 4 |
| Two loops per server | 0.94, 1.07, 0.92 | 11, 8, 10 |
| One loop per server | 0.94, 1.03 | 11, 10 |
| Two processors for storage nodes only; four; two for gateways only. One run with 9% steal time | 0.93; 1.01; 0.99 | 5; 7; 10 |
| Two processors for the client | 0.93, 1.01 | 12, 12 |

The wrong guess was that surplus loops cause the wake-ups. Limiting the loops removes none. They probably come from the runtime, which wakes a thread for each worker that becomes runnable while a processor is idle.
A default would therefore have to change `GOMAXPROCS` with the load. That was not built.

On the 24-vCPU machine, 5, 1 and 5 processors for storage nodes, gateways and the client gave 656,000, 993,000 and 1,140,000 calls/s, against 334,000, 489,000 and 745,000 with 8, 3 and 24.
Steal time was 15 to 33% against 31 to 48%, so much of that gain may be the cost of waking a vCPU on a busy host.

## Uncached reads

`chat` ran with 4,000 users and `--cache-size 64MiB`, at 300 actions/s for 15 s after the load. The data fitted in the page cache, so this measures the CPU cost of a deeper level 0, and no disk reads.
The builds alternated. A semicolon separates the two machines.

| Build | Action p50, ms | Action p99, ms | Server µs per call |
| --- | --- | --- | --- |
| 8f21311 | 26, 26, 31; 11, 12, 13 | 65, 101, 174; 58, 32, 35 | 49, 48, 49; 40, 41, 42 |
| Level 0 compacted at 5 sublevels (kept) | 13, 15, 24; 6.7, 10, 8.1 | 49, 66, 106; 12, 24, 18 | 40, 40, 48; 30, 36, 33 |
| At 3 sublevels | 16, 15, 19; 9.2, 8.3, 7.3 | 39, 35, 40; 20, 16, 14 | 44, 41, 47; 34, 33, 31 |

Today's build beat the release in all six rounds. Three sublevels did not change p50 or CPU time, but had the lower p99 in five rounds. They [double the compaction of `chat`](apply-cost.md#flushes-and-compactions), so five stay.

## The idle gateway

Each of the two sources of [the gateway list](gateway-list.md) now waits 6 s instead of 3. A silent source is then replaced after at most 9.5 s instead of 5.75, and the other source reports additions meanwhile.
Fifteen gateways of each build ran side by side, without HTTP or admin listeners, for three periods of 20 s.

| Build | CPU, µs per second | Anonymous memory, MiB |
| --- | --- | --- |
| 8f21311 | 284, 317, 303 | 10.7 to 11.2 |
| Polls of 3 s | 397, 405, 433 | 9.0 to 9.6 |
| Polls of 6 s (kept) | 300, 338, 327 | 9.6 |

That is still 6 to 8% more CPU time than the release.
