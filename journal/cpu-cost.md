# Where the CPU goes

## Problem

The target is 2M calls/s on 32 cores, generator included: 16 µs per call, or 4.8 ms per `chat` action. The baseline used 41 to
56 µs on the servers and 5 µs in the client at its capacity, and 62 µs at 1,000 actions/s. Cost falls as load rises, because
frames, fsyncs and wake-ups are shared.

## Roofline of one action

The shares are of all busy samples of `perf record -g`, with 3 storage nodes, 4 gateways and the generator saturating 6 vCPUs of a shared
AMD EPYC host, 48 actions outstanding and the data on tmpfs. That `chat` run took 15.3 µs per call, or 4.6 ms per action, and the `flat` run
17.4 µs. The same code took up to 27 µs on `chat` when the host was busy, and a real disk adds the cost of its fsyncs.

| Work | Count per `chat` action | `chat` | Per action | `flat` |
| --- | --- | --- | --- | --- |
| Socket system calls | 55 sends and 77 receives on the servers | 19% | 0.87 ms | 11% |
| Scheduling: the runtime, futexes, `epoll`, sleeps | 36 context switches on the servers | 11% | 0.50 ms | 7% |
| Logic of the SDK, gateway, transport and request handling | 41 round trips | 19% | 0.85 ms | 15% |
| Encoding and decoding | 600 calls and 600 results | 7% | 0.33 ms | 6% |
| Allocation, pools and garbage collection on the request path | | 7% | 0.32 ms | 5% |
| Reads from the caches and Pebble | 282 gets, 3 scans | 5% | 0.23 ms | 10% |
| Term confirmations, without their system calls | About 3 rounds | 2% | 0.11 ms | 1% |
| Raft and its log | About 6 proposals | 9% | 0.42 ms | 10% |
| Apply | 45 writes | 9% | 0.40 ms | 19% |
| Flush and compaction, understated by a 20 s run | 45 writes | 3% | 0.13 ms | 5% |
| Other system calls and page faults, mostly prefaulting the growing heap | | 6% | 0.29 ms | 6% |
| Generator and checker | 300 calls | 3% | 0.15 ms | 6% |

Half of a `chat` action is the first three rows, which follow the number of frames. No function in the third row has more than 0.4%.

## What each change gained

The machines were noisy: identical runs differed by up to 25%. Only differences that repeated count.

`chat` offered at 2,200 actions/s on 32 vCPUs, one 4 s run each, each row adding to the one above:

| Change | Actions/s | p50 / p99, ms | Server µs per call |
| --- | --- | --- | --- |
| Baseline settings | 1,761 | 283 / over 1% failed | 34.3 |
| 128 MiB memtables, compaction at 4 sublevels instead of 2 | 2,163 | 164 / 309 | 31.7 |
| Row cache | 2,233 | 85 / 159 | 33.1 |
| Confirm reads with one follower first | 2,197 | 73 / 120 | 30.6 |
| No message that only carries a commit index | 2,206 | 77 / 175 | 30.7 |

Saturated, on 8 vCPUs with 100 actions outstanding, in alternating 6 s runs (actions/s):

| Change | Without | With | Verdict |
| --- | --- | --- | --- |
| Larger memtables, later compaction (`chat`) | 713, 797 | 802, 812 | Kept. At 600 actions/s, p99 fell from 471–533 ms to 181–186 ms |
| The same (`flat`) | 1,063, 1,178 | 1,126, 1,369 | |
| One follower first (`chat`) | 774, 730, 720 | 722, 711, 748 | No gain at saturation, where rounds are already shared. Kept: it halves the confirmations of a lightly loaded node |
| No commit-only message (`chat`) | 722, 711, 748 | 717, 740, 745 | No measurable gain. Kept: it halves the Raft messages of an isolated write |
| Row cache and both of those (`flat`) | 919, 1,066 | 1,063, 1,178 | 10 to 16% |
| One proposal in flight instead of two (`chat`) | 713, 797 | 700, 691 | Worse; not kept |
| Value separation from 512 B (`chat`) | 802, 812 | 802, 853 | Inside the noise; not kept |
| 12 shards instead of 48 (`flat`) | 1,052, 1,120 | 1,271, 1,348 | 20% from larger entries. The default stays, because shards could not be split then |

## What did not work

- **Fewer threads.** GOMAXPROCS from 2 to 8 for gateways and 7 to 16 for storage changed the cost per call by under 10% at 3,200
  actions/s.
- **Run to completion in the Raft scheduler.** Waking a second worker only for a long queue, one fsync and one frame per peer for
  eight replicas, and sending without the sender goroutine. In three alternating runs at each of four loads it changed nothing: 97 to
  107 µs per call against 103 to 106 on `flat` at 100 actions/s, and 39 to 42 against 39 to 41 on `chat` at 350. Commit 4dce705 has
  the code and a67ee72 removes it. The wrong guess was that wake-ups dominate at low load. The profile showed memtable seeks
  instead: 27% of a node.
- **Measuring CPU per call at a fixed rate.** The processes expand into idle cores, so two builds show the same cost until they
  saturate. The first round of experiments was wasted on that.

## The second round

Saturated on 32 vCPUs with 200 actions outstanding, in thousands of calls/s, three rounds. The host was busy in the first and quiet in the last,
and the variants of a round ran in two groups, so compare within a column.

| Variant | `chat` | `flat` | Verdict |
| --- | --- | --- | --- |
| With the partition cache and pacing | 677, 762, 890 | 1,239, 1,435, 1,581 | |
| Heap on transparent huge pages | 769, 810, 916 | 1,367, 1,686, 1,589 | Kept. It also shortens the gap after a kill |
| 12 shards instead of 48 | 768, 941, 951 | 1,424, 1,527, 1,618 | Kept as four per node, now that shards split |
| Profile-guided optimization | 807, 867, 881 | | Nothing in the quiet round, and it doubles the build. Not kept |
| No compression in level 0, 16 KiB blocks | 814, 878, 889 | | Nothing in the quiet round. Not kept |
| Value separation from 512 B | 848, 947, 927 | | About 4%. Not kept: it adds a file type that the fault tests do not cover |

Commit 5d2569b has the last two variants, and d30a58c removes them. [reads.md](reads.md) has the attempts on frames and confirmations, and [row-cache.md](row-cache.md) the partition cache. Together the kept
changes give 1.5 times the baseline, and an action costs about 7.6 ms against the budget of 4.8 ms. No single item is left that is large enough.
Before the last two changes a storage node spent 22% in apply, 19% in system calls, 15% in compaction and 12% in reads.

## The third round: the request path

The setup is that of the roofline. Other work shared the host, and alternating runs of one build differed by up to 45%. A pair is two clusters that run
at once on the same cores at one fixed rate, and its figure is the variant's CPU per call over the baseline's. Most pairs repeat within 3%.

| Change | Result | Verdict |
| --- | --- | --- |
| Pooled arenas on all three tiers | Bytes allocated per call on `chat`: storage 2,027 to 1,006, gateways 1,076 to 165. On `flat`: 1,606 to 785, and 708 to 43. SDK with a mock gateway in its process: 602 to 436. Pairs on `chat`: servers 0.99, 1.02, 0.98; client 1.00, 1.00, 1.00 | Kept, for fewer collections |
| Corking writes during one read | Sends per action: gateways 41 to 27, storage 34 to 28. Pairs on `chat`, servers: 0.98, 0.99, 0.93, 0.97. Alternating, µs per call: 21.2, 22.4, 24.1, 22.2 without and 20.3, 22.0, 22.4, 22.0 with. A second series on a noisier host showed nothing: 24.0, 21.2, 16.7 and 21.0, 20.4, 19.7. No change on `flat` | Kept |
| Alias table, and partition keys in one string | Pairs on `flat`, client: 0.94, 0.95 | Kept. The generator's heap also loses a pointer per key |
| One error for the reads of a refused batch | Building errors was 6% of the client's profile under a 2× overload. Not timed | Kept |
| Prefetching the checker's state | Pair on `flat`, client: 0.99 | Not kept: commits 3a22d5e and 148029e |
| Drawing keys without branches | Pairs on `flat`, client: 1.05, 1.00, 1.01 | Not kept: commits 35ac98a and 849d8bc |
| `GOMAXPROCS=1` for gateways | Pairs on `chat`, servers: 0.98, 0.97; client 1.00, 1.02 | Not a usable default |
| `GOMAXPROCS=3` for storage nodes | Pairs on `chat`, servers: 1.11, 1.11 | Worse |

Two pairs, 0.81 for corking and 1.18 for prefetching, are left out, because the costlier side did not serve the offered rate.

**Arenas.** A request owns blocks from pools with sizes in powers of two, and releases them after its response is marshaled. The wrong guess was again that
this saves CPU: the pools take 2.5% of the samples, about what the allocator gave up, probably because another core last wrote the block. Four rules
keep reuse safe:

- Releasing is optional. Where a late callback could still use the memory, as with an unanswered hedge, it is left to the collector.
- The decoder copies every string, and a storage node copies each operation that goes to the log, so nothing long-lived refers to an arena.
- The SDK never reuses a payload, because returned values refer to it. That is why it gains least.
- Released memory is zeroed, so a use after release gives a wrong answer at once in the simulation, and no request sees another's bytes.

**Corking.** A saturated gateway got about two frames per read, but wrote every frame by itself: handling one takes longer than the 20 µs after which
[the transport](transport.md) writes inline. The earlier attempt at coalescing in [reads.md](reads.md) used the writer goroutine, which an idle core starts at
once. Deferring writes until the reader has handled its read needs no timer and no wake-up. A quarter fewer sends gave only about 3%.

**Not built.** Forwarding without decoding would save part of the gateways' 3.3% for their codec. Pure TCP acknowledgements are 2.5%, and
`TCP_QUICKACK` could delay only those of the one-way Raft connections. `TCP_INQ` would spare the read that returns `EAGAIN`, but is not documented to report a reset.

### The slow mode of `flat`

It is load shedding. Offered twice its capacity with 100 actions outstanding, a cluster sometimes never starts to shed: one run served 358,000 calls/s
at 14 µs. Ten runs of the same or the preceding commit shed, and served 87,000 to 153,000 at 30 to 47 µs. With 48 actions outstanding, twelve runs refused nothing and served
266,000 to 376,000. Shedding keeps the queues short, so entries and frames carry fewer calls, and the generator spends CPU on refused actions that count as no
calls. `refused_actions` and a `frames_per_action` above the number of stages identify such a run.

### Splits by load

A limit of 10,000 calls/s per shard would in time split a busy 3-node cluster from 12 shards to about 100, although larger shards make larger and cheaper entries.
Reads use every core whatever the shard count. So by default a busy shard now splits only for its writes, which one worker applies, or if it has over a
third of the mean node's calls, so that swaps cannot balance it. The 10-minute window had kept such splits out of every benchmark.

## The result on 32 vCPUs

Commit 1dbeb36 against the baseline, in three alternating pairs on a real disk. [The benchmark history](benchmark-history.md#against-the-baseline) has the method and every figure.

| Median of three | Baseline | 1dbeb36 | Ratio |
| --- | --- | --- | --- |
| `chat` capacity, actions/s | 2,023 | 3,467 | 1.7 |
| `chat` saturated, thousand calls/s | 722 | 1,166 | 1.6 |
| `flat` saturated, thousand calls/s | 1,203 | 1,969 | 1.6 |
| `write-heavy` saturated, thousand calls/s | 222 | 445 | 2.0 |

Commit ff81059, on another day, gave 1,018 on `chat` and 1,737 on `flat`, against a baseline of 684 and 1,134: 1.5 times.

A saturated action costs 6.3 to 7.0 ms, against the roofline's 4.6 ms on 6 vCPUs and tmpfs. No profile divides that difference between the disk and the
larger number of cores. The processes also use only about 25 of the 32 vCPUs, at which 4.6 ms would give 1.6M calls/s.

One later run at commit cd00bab, on another machine, gave 1,082,000 calls/s on saturated `chat`, at 18.5 server µs per call.

The 60 s confirmation matters. The 4 s steps and the rate that then held were, in actions/s:

| | Pair 1, contended host | Pair 2 | Pair 3 |
| --- | --- | --- | --- |
| Baseline | 2,280 and 1,346 | 2,081 and 2,081 | 2,498 and 2,023 |
| 1dbeb36 | 2,800 and 2,268 | 3,852 and 3,467 | 3,681 and 3,681 |

At 70% of the capacity the median action takes 21 to 28 ms, about 2 ms for each of its 12 stages. So the p99 target of 20 ms needs faster stages, and not only a shorter tail.

## What to try next

1. Value separation, with fault tests for its files.
2. Shedding that leaves enough of a queue for batching.
