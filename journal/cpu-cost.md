# Where the CPU goes

## Problem

The target is 2M calls/s on 32 cores, generator included: 16 µs per call, or 4.8 ms per `chat` action. The baseline used 41 to
56 µs on the servers and 5 µs in the client at its capacity, and 62 µs at 1,000 actions/s. Cost falls as load rises, because
frames, fsyncs and wake-ups are shared.

## Roofline of one `chat` action

Counts follow from the workload. Unit costs come from the benchmarks named, on AMD EPYC VMs.

| Work | Count | Unit cost | Per action |
| --- | --- | --- | --- |
| Round trips: 12 to a gateway, about 32 to storage | 44 | 36 µs (`transport.md`) | 1.6 ms |
| Encoding and decoding, two hops | 600 calls | 1.4 µs (`transport.md`) | 0.8 ms |
| Gets from the row cache | 282 | 2 µs (`row-cache.md`) | 0.6 ms |
| Scans | 3 | 30 µs (`key-layout.md`) | 0.1 ms |
| Applied writes, three replicas | 45 | 9 to 15 µs (`key-layout.md`) | 0.5 ms |
| Log entries with their share of an fsync | about 9 | 14 µs (`raft-log.md`) | 0.1 ms |
| Flush and compaction | 45 | about 23 µs, from the profile below | 1.0 ms |
| Generator and checker | 300 | 0.9 µs (`main-job.md`) | 0.3 ms |
| **Sum** | | | **5.0 ms** |

The sum is already above the budget, without term confirmations, Raft itself or the garbage collector. Measured at saturation, an
action costs 8 to 10 ms. So 2M calls/s needs fewer round trips and cheaper writes, not only tuning.

One storage node at 2,500 actions/s on 32 vCPUs, 5.5 cores busy:

| Share | Work |
| --- | --- |
| 23% | Reads: 15% row cache, 6% scans, 2% Pebble gets |
| 21% | Apply: 6% reading the previous row on every replica, 5% memtable inserts |
| 20% | Flush and compaction, of which 8% compression |
| 9% | Reading frames |
| 4% | Raft |
| the rest | Scheduler, garbage collector, the log writer, sending |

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

## What to try next

1. Value separation, with fault tests for its files.
2. Evaluating conditions and increments on the leader only, so that followers write blind (6% of a node).
3. Serving scans of a partition's newest rows from the cache (4%).
4. Splitting by load only where it helps to balance. At 10,000 calls/s per shard, a busy small cluster will split back to many small entries.
