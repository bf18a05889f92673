# The write path

## Problem

Saturated `chat` was to reach twice the throughput of 8f21311, and an unloaded action 7 ms. The skeleton in [event-loops.md](event-loops.md) handles a write
on the loop that received it, and wakes only the log's writer. kvgate did this for each action of about six proposals:

| Per action, on the storage nodes | Unloaded, 3 nodes | Saturated, 3 nodes | Saturated, 9 nodes |
| --- | ---: | ---: | ---: |
| Passes of a Raft worker | 58 | 28 | 57 |
| Log syncs | 13 | 3.3 | 6.3 |
| Context switches | 420 | 54 | 200 |

Unloaded, `perf` put 28% of a storage node in Go's scheduler and 11% in the runtime's monitor thread. Saturated, each had 8% on 3 nodes, and the monitor had 17% on 12.

**The changes below do not reach either target.** They gain a few percent on 3 saturated nodes, and 15 to 20% on 6.

## Method

One 8-vCPU virtual machine ran the cluster and the generator. Its host withheld from 1% to most of the CPU time, so consecutive runs of one build differed by a
factor of two, and even two clusters side by side by 20%. So one cluster changed its variant every 200 ms, in all processes by the wall clock, in a shuffled order.
A figure is the median, over 30 to 90 cycles, of the variant's value over the baseline's in the same cycle. It repeats within about 3% on a quiet host and 10% on a
contended one. The method misses any effect that takes longer than 200 ms, such as one on compaction. In the later runs, a few cycles belong to the loading of the data.

"Unloaded" is 50 actions/s, "moderate" is 250, and "saturated" keeps 64 actions outstanding. Write latency is that of a frame with writes, at the gateway. No run had a wrong answer.

## What was kept

| Ratio to the code before both | Load | Storage CPU per call | Write p50 | Calls/s |
| --- | --- | ---: | ---: | ---: |
| Inline passes | Unloaded | 0.88 | 0.96 | |
| | Moderate | 0.99 | 1.06 | |
| | Saturated, 3 nodes | 1.01 | 1.05 | 0.98 |
| | Saturated, 9 nodes, contended | 0.91 | 0.94 | 1.08 |
| The same, and no wait for the leader's fsync | Unloaded | 0.91 | 0.93 | |
| | Moderate | 1.03 | 0.96 | |
| | Saturated, 3 nodes | 0.97 | 0.89 | 1.06 |
| | Saturated, 9 nodes, contended | 0.98 | 1.07 | 1.00 |

**Inline passes.** Proposals, appends and acknowledgements run at the end of the loop's batch, and the leader's own acknowledgement on the log's writer. That removed
64 to 80% of the workers' passes, but only 6 to 14% of the context switches. The wrong guess was that a woken goroutine is a woken thread.

**No wait for the leader's fsync.** Raft hands over a committed entry only after `MsgStorageAppendResp`, which was sent after the fsync. The message only says that
the entry can be read from the log, so it is now stepped at once. Votes and acknowledgements still wait for the fsync. A write therefore waits for the second-fastest of
three disks, whichever that is, and a follower needs no pass after its fsync. [The witness](old-disks.md#a-restart-without-a-reboot) already covered a commit without the leader.
1,117 simulation seeds passed with both changes, and every planted bug was still detected.

**A timer slack for the monitor thread.** A system call in an idle Go process wakes `sysmon`, which then sleeps for 20 µs up to 50 times. Each log sync did that.

| Slack, against the default of 50 µs | Load | Context switches | Storage CPU per call | Calls/s |
| --- | --- | ---: | ---: | ---: |
| 0.3 ms | Unloaded | 0.81 | 0.91 | |
| 2 ms | Unloaded | 0.70 | 0.86 | |
| 1 ms (kept) | Saturated, 3 nodes | 0.75 | 0.99 | 0.98 |
| 1 ms (kept) | Saturated, 6 nodes | 0.46 | 0.80 | 1.17 |
| 2 ms | Saturated, 6 nodes | 0.43 | 0.83 | 1.15 |
| 4 ms | Saturated, 6 nodes | 0.37 | 0.75 | 1.22 |
| 1 ms (kept) | 64 MiB of cache, page cache dropped every 50 ms, contended | 0.46 | 0.78 | 1.08 |
| 2 ms | The same | 0.55 | 0.92 | 0.98 |
| 1 ms (kept) | 64 MiB of cache, every fourth table read blocks for 0.4 ms, saturated | 0.66 | 0.96 | 1.00 |

The price is that a thread which blocks on the disk keeps its scheduler slot for up to twice the slack. In the last three rows, with only 3 or 4 slots per node, a committed entry waited 1.1 to 1.5 times as
long for a worker, and the median write was no slower. So the slack stays at 1 ms.

Only a thread's creator can set its slack without a privilege, so the linker routes `pthread_create` through a wrapper. A build without cgo has none of this gain. Raw system calls for the
log would also avoid the monitor, but a stalled disk would then block every collection, and with it the heartbeats.

Two small changes have no measured gain. The log pads its last page in the same `pwrite`, which was not timed. Batches to a peer end at the size of a frame, which gave 0.98 to 1.01 times the throughput: nearly all
fragmented messages of `chat` are single large entries.

## What was not kept

| Variant | Result |
| --- | --- |
| The leader applies on the loop | Calls/s 1.08 and 0.85 on 3 nodes, and 1.03 and 1.00 on 9, all contended; unloaded write p50 1.03 and 1.00. An apply can also wait for Pebble |
| The same, once write buffers had cut an apply to 35 µs | Calls/s 1.03 and 0.99, and saturated write p50 0.86 and 0.95 |
| A safe form of that: an idle loop applies, or finishes a read that missed the caches, after its batch | Calls/s 0.96 to 1.00, and unloaded write p50 0.94 to 1.00. Commits "run one blocking job after a loop's batch" and "leave blocking work to the workers again" |
| A loop polls for 1 ms before it waits | Calls/s 1.10 twice, and write p50 0.75 at a moderate load, but 2.3 times the storage CPU when unloaded |
| The leader's entry waits up to 1 or 3 ms for the node's next fsync | A fifth fewer syncs unloaded and 12% fewer on 6 saturated nodes, but write p50 0.97 to 1.03 and calls/s 0.99. Commits "let a leader's entry share the node's next fsync" and "sync a leader's entry at once again" |
| A pause of 1 ms after each sync | 38% fewer syncs and calls/s 1.03 on 6 nodes. It would need a load signal |
| A pause of 80 µs before each sync | Unloaded: 11% fewer syncs, write p50 1.01 |
| The writer yields its thread, or its goroutine, before each sync | Calls/s 0.98 to 1.02. With three yields, 1.09 on 3 nodes and 0.95 on 6 and on 12 |
| One proposal in flight instead of two | Write p50 1.08 to 1.11 |
| Four proposals in flight | Saturated write p50 0.92 to 0.99 and calls/s 0.99 to 1.04, with up to 43% more entries |
| Random limits for deferred applies, so that two followers do not apply at the same entry | `write-heavy` p95 0.91, 1.03 and 1.07. Commits "keep the followers of a shard from applying at the same entry" and "give deferred batches a fixed limit again" |
| `SCHED_BATCH` for storage nodes | Calls/s 0.97 to 0.99, and 1.05 to 1.09 with the gateways included. With one pinned CPU per node at a moderate load, write p50 0.87 and 0.90, but 1.29 beside busy loops |
| No timer slack for the other threads | Unloaded write p50 1.03 |

Hashing once per partition, a cheaper touch table and fewer allocations for Raft's messages were not built. Each of those is under 1.5% of a saturated storage node. Heartbeats and ticks
were 4% of 12 nodes on 8 vCPUs, so they do not explain the cost of a larger cluster.

### Direct writes

A C program wrote at a fixed byte rate, with one sync after another, three times for 1.5 s. Cells have the range of the mean µs per sync, and the median of the cores used.

| File | 3 writers, 60 MB/s each | 24 writers, 4 MB/s each |
| --- | --- | --- |
| Zero fill of 256 KiB, as in the log | 305 to 572 (0.83) | 1,033 to 1,283 (1.66) |
| The same with `O_DIRECT` | 395 to 508 (0.61) | 927 to 1,170 (1.60) |
| No fill | 556 to 904 (0.94) | 2,396 to 2,460 (1.48) |
| `fallocate` | 588 to 771 (0.88) | 1,749 to 2,075 (1.53) |
| Already written, as a recycled segment | 358 to 413 (0.83) | 865 to 1,072 (1.82) |
| The same with `O_DIRECT` | 349 to 379 (0.62) | 824 to 1,143 (1.53) |

One `O_DIRECT` and `RWF_DSYNC` write of 3 KB after 6 ms of idleness took 6 to 9% less than `pwrite` and `fdatasync` on the quieter machine. Direct writes would save about 0.2 of 32 cores, and a lagging follower's entries would
always come from the disk, so they were not built.

## Where the rest is

An unloaded frame with writes took 2,040 µs at the gateway: 210 from its arrival at the leader to the proposal, 1,240 until the commit, 50 until a worker had the entry, and 50 to apply it. With `fdatasync` removed, as an upper
bound, it took 0.56 times as long. A sync took 670 µs there, against 170 in a busy loop. It is three device operations in sequence on this file system: the data, the inode's modification time and the flush.

Saturated on 3 nodes, the log's writer was 12% of a storage node, Raft's steps 9%, the scheduler 9% and socket calls 12%. The skeleton spent 5.6 µs of server CPU per call on that machine, and kvgate about 21.

A saturated cluster also leaves 20 to 28% of the vCPUs idle, whether or not its roles are pinned or their threads limited. At least a part of that is the guest's kernel. A C program without locks, in which
40 threads pass tokens through pipes and work for 100 µs on each, used 6.1 of the 8 vCPUs with 10 threads runnable, and 6.9 with 17. With 8 threads, of which 7.4 were runnable, it used 7.2.
