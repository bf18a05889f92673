# The speed of a rebuild

## Problem

A rebuild of an idle node ran at 250 MB/s from two senders, which is exactly their ceiling of 128 MiB/s each. A transfer had one chunk in flight, any
broken connection discarded it, and the status showed only a count of shards.

## Profile and limit

The method: three storage processes, rows of 200 and 1,000 random bytes with a request record each, one node emptied and restarted. The rate is the senders'
count of snapshot bytes over the time from the first to the last one, and the CPU time is that of the whole processes.

| Share of CPU time, before | Sender, 4.4 CPU-s per GB | Receiver, 3.9 |
| --- | --- | --- |
| Pebble's iterator, or its table writer with the compression | 27% | 21% |
| Checking rows and records | 5% | 16% |
| Growing chunks, and the garbage collector | 12% and 11% | |
| Socket | 10% | 9%, and 4% to join fragments |
| Writing files | | 20% |

The disk writes 2,330 MB/s (fio, an earlier measurement). At 3 CPU-s per GB, 600 MB/s needs 1.8 cores on the receiver, and 8 transfers can use that many.

**A wrong guess:** an earlier measurement, on an overloaded machine and with 8 GB, gave 13 CPU-s per GB on the sender, so sending table files seemed necessary. At 4.4 it is not,
and it was not built. It would save the iterator and the table writer, about a quarter of each end, but only if the receiver stopped checking rows. A table also holds other shards'
keys, dead rows and sequence numbers. It would send less for compressible rows, since chunks are not compressed.

## Changes

1. **No ceiling.** An additive ramp needs a maximum for its step, so the rate now grows by an eighth every 0.5 s. It stays within 1.5 times the recent
   throughput, because halving an unused allowance slows nothing. A sender without requests of its own returns to full speed only 10 s after its receiver's congestion.
2. **Four messages in flight.** The receiver names its window in the response, so beb1449a gets one message at a time. The bound of about one second of the link's
   rate now covers all bytes in flight, so a slow link still carries one message at a time.
3. **Resumption.** The sender repeats unanswered messages for 20 s, and the receiver acknowledges those that it has written. A transfer that waits for its sender gives its slot to
   any new one that needs it. The chunks' checksums cover their sequence numbers, so an error here could fail a transfer but not install a wrong one.
4. **Reused buffers** on the sender.
5. **Slices** of 250 µs on both ends (background-work.md).

On 4 CPUs that all three nodes shared, on a busy machine, 1.04 GB. Each row includes those above it, and lists every run:

| | MB/s | Sender, CPU-s per GB | Receiver |
| --- | --- | --- | --- |
| Before | 250, 209, 142 | 4.4, 5.1, 5.9 | 3.9, 3.6, 3.9 |
| No ceiling | 353, 377, 504, 270 | 4.9, 4.3, 3.2, 5.5 | 3.5, 3.7, 2.2, 4.9 |
| Window | 544, 540, 455, 447 | 3.0, 3.0, 3.9, 3.9 | 2.8, 2.9, 2.8, 3.1 |
| Reused buffers | 627, 547, 298 | 2.7, 2.9, 4.7 | 2.2, 2.8, 5.1 |
| Slices | 841, 457, 499 | 1.8, 3.9, 2.8 | 2.1, 3.4, 3.1 |

The noise exceeds the effect of the last two rows.

## Under load

The same machine, with the gateway and 50 `chat` actions a second on the same 4 CPUs, in three alternating pairs. The baseline is 8 s with the node down. The rebuild
is followed for at most 16 s, so the ramp from 16 MiB/s weighs heavily. No action failed and no answer was wrong.

| | Before | After |
| --- | --- | --- |
| Idle, MB/s | 231, 246, 215 | 463, 425, 271 |
| Under load, MB/s | 69, 60, 52 | 114, 77, 57 |
| Median p99 of 1 s windows in ms, baseline and rebuild | 15 and 20, 16 and 28, 64 and 157 | 17 and 17, 23 and 39, 153 and 181 |
| Worst window of the rebuild, ms | 27, 38, 248 | 57, 88, 520 |

**The targets of 600 MB/s when idle, and of 200 MB/s with p99 within 1.25 times, are not shown.** The worst window is twice as high as before, probably because the faster ramp
fills the shared CPUs before the mean latency reports it. The machine's load average was about 90, and nodes with CPUs of their own were not measured.

## The time left

A snapshot's bytes are uncompressed and a shard's size is not, so the sender reports Pebble's estimate of the bytes on disk behind its position. The status divides
what all under-replicated shards lack by the sum of the transfers' mean rates.

## Checks

On real processes, a cluster created by beb1449a had its nodes emptied and rebuilt seven times: from beb1449a to this build, the reverse, and within this build, with
SIGKILL of a sender or the receiver during five of them. Its sorted export stayed the same. `sim.TestRebuildSurvivesCrashesOfEitherEnd` compares the replicas' checksums.

The first test of the window counted round trips for 32 MiB, and got 36 instead of about 20. The simulated socket buffers only 1 MiB, so the test now counts messages in flight.

## On a quiet machine

`kvbench run rebuild` with 32,000 users, which are 4.1 GB of uncompressed text and records, on 32 vCPUs. Each storage node had 4 vCPUs, and all shared one disk. An experimental
switch replaced the rate control with a fixed rate beside requests. Each row is one run, and the baseline is the same load while the node is down.

| Control, and actions/s | Idle, MB/s | Loaded, MB/s | Action p99 | Steal time |
| --- | --- | --- | --- | --- |
| The control above, 500 | 17 for 18 s, then 190 to 790 | 25, rising to 141 after 7 s, when the run was cut off | 16 to 27 ms per second, against 18 to 23 | 1 s |
| 125 MB/s per sender, 500 | 156 | 243 | 1.25 times | 1 s |
| 250 MB/s per sender, 500 | 198 | 454 | 1.30 times | 0.4 s |
| The control above, 1,200 | 33 for 13 s, then 17 to 430 | Up to 348, and then 33 | Up to 108 ms, against 24 to 32 | 28 s |

Two more runs at 1,200 had 128 and 935 s of steal time, and say nothing. **The wrong guess was that the cost per byte limited the rebuild.** The control did:

- **A backlog of compactions held an idle sender at the minimum rate.** The load had left one, and sending does not add to it. It now counts only beside requests.
- **The mean latency of requests is a late signal.** At 454 MB/s it passed its bound in 2 ticks of the whole run. At 1,200 actions/s the rate grew until p99 had tripled, and then fell to the minimum.
- **The ramp took 7 s** to reach half of a rate that cost little.

So the rate beside requests now has a bound that needs no probing: 56 MiB/s for each CPU that the process leaves idle. The transfers lower the idle share themselves, which makes the rule stable
while they cost under 8 CPU-s per GB. The constant gives about 125 MB/s in the second row's conditions, where that rate kept p99 within 1.25 times. The rate grows by half in each window until the
first congestion, and the latency remains as the signal for disks and links. A receiver with requests delays its answers by the same rule, because it can have eight senders.

Three alternating pairs with every process on the same 4 CPUs of a busy machine, 1.5 GB and 40 actions/s. The bound cannot see the other processes there, so the p99 only compares the two.

| | Before | This change alone | With twice the incoming bound, and the changes below; later, not alternated |
| --- | --- | --- | --- |
| Idle, MB/s | 161, 124, 316 | 209, 240, 316 | 299, 301, 316 |
| Loaded, MB/s | 67, 97, 136 | 91, 120, 117 | 140, 104, 140 |
| p99 over the baseline | 3.3, 3.1, 9.6 | 2.5, 2.0, 2.2 | 2.8, 2.1, 1.7 |

The first version gave both directions the same bound, and the rate halved as soon as the rebuilt node had its first requests. I took that for a sender that had run out of shards, and almost
changed the planner. Each sender's counter showed that both had slowed. The receiver now takes two senders' rates.

## Against beb1449a, on the quiet machine

Three alternating pairs with 18,000 users (2.3 GB, and 2.5 GB on beb1449a), 500 actions/s, 4 vCPUs per storage node and under 3 s of steal time. A run was cut off after 85 s, and then has only its rates per second.

| | beb1449a | This build |
| --- | --- | --- |
| Idle, MB/s | About 150 (cut off), 184, 155 | About 520 (cut off), 515, about 540 (cut off) |
| Loaded, MB/s | About 90 (cut off), 115, 100 | 33 for 55 s (cut off); 142; 135 for 8 s and then 17 for 45 s (cut off) |
| p99 over the baseline | Unknown, 1.13, 1.12 | No visible rise, 1.22, unknown |

**Both targets are missed, and under load two of three runs were slower than beb1449a.** In those, one or both senders stayed at the minimum rate while latency was normal. The cause was not
recorded. The likely one is the backlog of compactions from the load, which still counts beside requests, and which paced compactions clear slowly. beb1449a has the same rule, but its idle
rebuild took 10 s longer, in which its backlog ended.

## Two ways to stay at the minimum rate

A log of each window's signals showed two causes.

| Cause | Evidence | Rule now |
| --- | --- | --- |
| A backlog of compactions that a load has left | It outlasted the load. `sim.TestSnapshotIgnoresBacklogThatLimitsNoWrites` took exactly the time of the minimum rate | Compactions count only while the writes have lifted their budget. A paced compaction would gain nothing from a slower snapshot |
| The receiver's baseline came from its first few requests | Once it led shards, the log had it elevated for 11 windows. The baseline could rise by 5% per window | A latency that lasts for 2 s at the minimum rate is the new baseline. A much lower one counts at any rate |

Letting a backlog count while it grows was the first idea. But level 0 grows for most of each cycle, whatever the snapshots do.

The quiet machine then ran these in turn on one cluster: 18,000 users, 500 actions/s, 4 vCPUs per storage node, a baseline of 5 s and 0.6 s of steal time. Each row is one run.

| Variant | MB/s | p99 before, during and after, ms | Ratio |
| --- | --- | --- | --- |
| 56 MiB/s per idle CPU | 170 | 16.9, 18.8, 17.3 | 1.11 |
| **96 MiB/s per idle CPU** | 246 | 16.9, 19.1, 16.0 | 1.13 |
| That, without the signal of the latency | 230 | 15.9, 21.4, 20.4 | 1.34 |
| Idle, twice | 683, 655 | | |
| Idle, with a receiver that never yields its CPU, twice | 753, 715 | | |

The last row under load was not faster, so the signal did nothing in the second either, and their ratios show the noise: p99 stayed high after that rebuild too.
In the first row, two single slow windows of the receiver each halved the senders' rate for 4 s. The signal now needs two in a row. That change came after these runs.

The idle rate was 520 MB/s on the earlier quiet machine with the same receiver, so this host is faster: 5.2 to 5.5 CPU-s per GB against 7.4. Not yielding gains a tenth, but only where the node has nothing else to do.
A receiver without requests of its own still acknowledges appends and validates reads, so it was not kept.

## Interruptions and priorities, on real processes

A proxy limited each connection to an emptied node to 25 MB/s. It broke all of them twice for 2 s, and the node was then paused for 3 s. The senders counted 13 snapshots and 1,026 MB, which is the size of the data, so nothing was sent twice.
The status estimated 21, 14 and 5 s when 21, 17 and 4 s remained. Its first estimates, before the interruptions, were 16 s for 27.

On nine nodes behind links of 0.5 MB/s, a node was killed and removed during the drain of another. Six of the 12 repairs started within 4 s, and the last ended after 65 s, when the drain had moved 7 of its 19 replicas.
Such a link is slower than the minimum rate, so the moves kept their share of it, and the estimates were up to twice too short.

## The limit, and why no table files are sent

| For text, in uncompressed bytes | Cost | Limit |
| --- | --- | --- |
| Sender | 1.7 CPU-s per GB to read (`BenchmarkSnapshot`), a third of it decompression, and about 0.7 for the socket | 1.7 GB/s on 4 vCPUs |
| Receiver | 4 to 6 CPU-s per GB on the busy machine, and 7.4 on the quiet one with all 4 vCPUs in use. Compression was 35%, building blocks 15%, checks 14%, the file 9% and the socket 6% | 540 to 1,000 MB/s on 4 vCPUs |
| Disk | About half a byte per byte | 4 GB/s |
| Network | One byte per byte | 1.2 GB/s at 10 Gbit/s |

The receiver's CPUs are the limit. Two of its costs were waste:

| Change | Share of the profile | `BenchmarkSnapshot`, three alternating runs |
| --- | --- | --- |
| Read the clock once per 4 KiB, not for each entry | 6% at each end | Receiver 214, 231, 206 to 221, 262, 203 MB/s; sender 564, 603, 586 to 636, 570, 594. That is within the noise |
| Verify a record's checksum instead of decoding it | 7 to 10% | 216, 210, 175 to 224, 213, 215 MB/s, and 508,000 to 7,900 allocations |

Table files would remove the compression, the blocks and the checks, and leave about 1 CPU-s per GB. They were not built, for reasons from Pebble 2.1's source:

- `Ingest` gives all keys of a file one sequence number, and expects 0 in the file. Only last-level tables without pinned versions qualify. The levels above, a fifth of the bytes or more, would still be decoded.
- Those newer keys overlap the tables, so they need a second ingestion. An installation would no longer be atomic, and a crash between the two would leave outdated rows to clean up.
- A local file cannot be ingested in part. `CopySpan` cuts at blocks, so it keeps keys of the next shard. Only tables inside one shard could be sent, which small shards do not have.
- The files hold expired and purged rows, which an erasure would then have to follow to the new replica.

A node with 8 CPUs has twice the limit without any of that.

The sender could instead build the tables. The receiver would have to decompress and check them, or a faulty sender could overwrite another shard. By the profile that halves the receiver's cost and adds 70% to the sender's.
It would help eight senders with one receiver, and slow the repair of a lost node, which has as many of each. MinLZ 1.3.3 compresses no faster: 311 to 400 MB/s against 354 to 386.

## Repairs before moves

The controller started the shards with the fewest replicas first, but only once a slot was free. Eight moves of 10 GB that share 200 MB/s keep theirs for 7 minutes. Repairs now have
slots of their own in the controller, the sender and the receiver, and the moves beside one run at the minimum rate. Cancelling the moves would discard their copies.
In `sim.TestRepairOvertakesMoves` the repair ends within 25 s beside a drain. Before, its learner did not exist by then.

A cluster of beb1449a with 250,000 rows was rebuilt eight more times, node by node, between both builds and with SIGKILL of a sender or the receiver during seven. Its sorted export stayed the same.

## Open

- Only leaders send. Both voters' nodes lead about half of the shards, and the controller moves a leadership if one has no free slot, so followers would add no sender.
- The bound counts only the process's own CPU time, so it is too high on a machine that other programs keep busy. With every process on the same 4 CPUs, two runs of the final rules gave 156 and 165 MB/s, at 4.5 and 1.4 times the p99.
- A restart of either node, or a longer outage of the link, starts the shard's transfer again.
- A snapshot reads through the block cache. Pebble's iterators have no option to bypass it.

## The finished rule against 900bfd96

`kvbench run rebuild --users 18000 --rate 500` alternated on a quiet 32-vCPU machine. Runs were stopped after 92 s, and the ratio of the p99 was not recorded.

| | 900bfd96 | f2724360 |
| --- | --- | --- |
| Under load, MB/s | 17 when stopped, 17 when stopped, 77 | 241, 226, 228 |
| Idle, MB/s | Not recorded twice, 494 | 560, 439, 418 |
| Steal time, s | 0.6, 0.5, 14 | 0.2, 11, 0.3 |

## Waiting for collections on an idle node

The idle rate had fallen from 683 and 655 MB/s to the figures above. The guess was a slower host, but in between all background work had begun to [wait for collections](late-windows.md#design). A receiver allocates each chunk,
so it collects about ten times per GB, and every transfer then slept for 30 to 60 ms, for requests that did not exist. A node now waits only if it has had a request in this second or the last. Reads of its term count too.

One cluster was rebuilt again and again: 1.5 GB on a tmpfs, the receiver on 2 vCPUs of a busy machine, and both senders on 2 others. The cells are MB/s, in the order of the runs. The first two rebuilds of each series, beside the load's compactions, are omitted.

| Series | Always waiting | Not waiting | Not yielding either |
| --- | --- | --- | --- |
| With switches; steal time not recorded | 316, 325, 320, 363, 355 | 363, 233, 404, 413, 409 | 377, 302, 400, 226, 409 |
| With the rule; 0.4 s of steal time | 354, 322, 307, 275, 282, 325 | 379, 361, 298, 351, 341, 363, 304 | |

The medians rise by 24 and 12%, with wide ranges. A receiver waited over 100 times per idle rebuild before, never with the rule, and 278 times under load. The yields cost nothing measurable and stay.
**The target of 600 MB/s on 4 vCPUs has not been measured with this rule.** Compression is now over 40% of the receiver's CPU time.
