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

## Open

- Only leaders send. A follower's snapshot would need the leader to keep its log from that follower's applied index.
- A restart of either node, or a longer outage of the link, starts the shard's transfer again.
- A snapshot reads through the block cache. Pebble's iterators have no option to bypass it.
