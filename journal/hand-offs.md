# Hand-offs, hedges and huge pages

## Problem

An unloaded `chat` action took 11.4 ms against a target of 7, one machine served 1.6M calls/s against 2M, and p99 at 920 actions/s on the layout of `burst` was to halve.
The guess was that goroutine hand-offs and allocation were the largest costs left. **That guess was wrong, and all three targets are missed.**

## Counts per action

`perf stat` on 3 storage nodes, 4 gateways and the generator, which shared 4 vCPUs. A cell has 50 actions/s, and then saturation. The virtual machine has no instruction counter.
The least is for actions that share no frame: 12 stages, 122 frames and 6 log entries.

| Per action | SDK and generator | Gateways | Storage | The least, for each |
| --- | --- | --- | --- | --- |
| CPU time, ms | 3.4; 0.9 | 5.6; 1.1 | 20.5; 3.0 | |
| Sends | 11; 8 | 39; 13 | 66; 22 | 12, 42, 68 |
| Receives | 22; 8 | 39; 12 | 65; 14 | The same |
| `epoll` and `sched_yield` | 34; 5 | 355; 30 | 563; 36 | One for each receive |
| `futex` and `nanosleep` | 33; 5 | 24; 2 | 128; 7 | 0, 0, one for each sync |
| Log syncs | | | 11; 2 | 9 |
| All system calls | 108; 26 | 459; 58 | 871; 86 | 36, 126, 230 |
| Context switches | 36; 4 | 87; 7 | 237; 19 | 12, 42, 95 |
| Allocated at saturation | | 530 objects, 65 KB | 1,030 objects, 235 KB | 45 KB of log entries |

The allocation figures are sampled. Exact counters at 150 actions/s gave 820 objects and 76 KB for gateways, and 2,700 and 287 KB for storage.
The unloaded column of storage includes its idle work. Sends are at the protocol's minimum, and the other system calls are four times theirs, but each of those takes about 1 µs.
At saturation the allocator has 7% of all samples, the pools 3%, copies 3% and Go's scheduler 6%. No function outside the kernel has more than 3%.

## One stage, hop by hop

From a trace of the system calls, which itself adds about a tenth. The times are µs.

| A cached read stage | | A write stage with a TTL | |
| --- | ---: | --- | ---: |
| The SDK sends, and the gateway wakes | 60 | The same two steps | 190 |
| The gateway plans and sends | 110 | The leader wakes, routes and asks for a clock | 270 |
| A storage node wakes | 55 | The follower answers, and the leader wakes | 300 to 580 |
| It reads and answers | 50 | It proposes and sends | 100 |
| The gateway wakes | 55 | A follower wakes and queues the entry | 70 |
| It merges and answers | 40 | Its writer starts | 170 to 700 |
| The SDK wakes | 35 | The sync, while others use the disk | 430 to 1,850 |
| It decodes, the caller checks and builds the next stage | 170 | The acknowledgement, the apply and the way back | Not traced |

The same instructions take three to four times as long as at saturation, because each hop starts on cold caches. This kernel also packs woken threads onto few vCPUs, so
work that is not on the critical path delays it too.

## Method

As in [background-work.md](background-work.md#method), all processes derived independent switches from the wall clock, every 250 ms, and a robust regression gave each switch's own effect.
The commits whose subjects start with `costprobe:` have them. The machine had 32 vCPUs. "Moderate" is 920 actions/s on the layout of `burst`, and "saturated" has 300 actions outstanding.
Figures are changes in percent, and p98 is that of a phase. No run had a wrong answer.

## Upper bounds

Three runs, with 28 to 52 s of steal time each, nearly all of it at saturation. The standard errors are 1.0 for unloaded p50, 1.3 and 2.1 for moderate p50 and p98, and 1.0 at saturation.

| Switch | Unloaded p50 | Moderate p50 | Moderate p98 | Saturated calls/s | Verdict |
| --- | ---: | ---: | ---: | ---: | --- |
| A loop that has woken a goroutine parks without yielding | -0.5 | +0.4 | +2.7 | -1.4 | No gain |
| The leader applies on the loop | -0.9 | -1.0 | +0.4 | -1.4 | No gain |
| Uncached reads on the loop | +2.3 | -1.0 | -1.3 | -4.3 | Worse |
| Loops never yield | +3.5 | +8.1 | +10.4 | -2.8 | Worse |
| Two log syncs at once | +2.7 | +0.1 | -2.8 | -0.5 | No gain |
| A pause of 0.2 ms between syncs | | +6.6 | +7.9 | +1.0 | Worse |
| Confirmations share the write of the appends | -0.4 | -1.1 | -2.4 | +0.1 | No gain |
| The gateway sets no timer, and so sends no hedge (unsafe) | -1.9 | -2.1 | +1.0 | +4.5 | Led to the hedge delay below |
| No clock probe (unsafe) | -3.1 | -6.8 | -5.7 | +0.1 | Led to urgent rounds below |

So running a request to completion on one goroutine gains nothing, for the third time. The trace shows why: the woken goroutine's thread and the loop's share a vCPU, and the work is the same in either order.

## Second series

Six runs on a contended host, with 61 to 266 s of steal time each. The standard errors are 1.4 and 1.9 at the moderate load, and 0.7 at saturation.

| Switch | Moderate p50 | Moderate p98 | Saturated calls/s | Its storage CPU | Verdict |
| --- | ---: | ---: | ---: | ---: | --- |
| The log's writer and the workers send at once, instead of after some loop's batch | -3.4 | -2.0 | +1.8 | +1.1 | Kept |
| Six proposals in flight instead of two | -3.6 | -3.4 | +1.4 | +2.7 | Kept, with four |
| The hedge delay follows the tail of the latency | +0.9 | +1.8 | +0.9 | -2.3 | Kept |
| No hedges | -1.5 | -1.9 | +1.7 | -2.0 | The bound for that |
| Twelve yields instead of three | -3.6 | -4.8 | -0.6 | +1.1 | Not kept: 11% more gateway CPU at the moderate load |
| At most 2 busy loops in a gateway and 3 in a storage node | +1.8 | +2.2 | -1.3 | -3.3 | Rejected, although gateways used 8% less CPU |
| A kernel time slice of 0.1 ms during a sync | +3.1 | +1.4 | +0.5 | +0.2 | Worse |
| Background work never yields | +10.3 | +11.4 | -0.7 | -1.2 | Worse |
| Fewer scheduler slots in all three roles | | | +4.1 | +0.7 | Not kept: it caps each role, and was measured only while the host withheld CPU |

**Background slices do not slow saturated `chat`.** Their yields have no effect there, and in the one pair of whole runs without steal time that build served 1.41M calls/s and beb1449a 1.37M.
The other pairs had 1.25M against 0.88M and 1.09M against 1.14M, with unequal steal time.

**The hedge delay** in the switch was a quantile of the last thousands of reads. A quiet connection would have kept the value of an overload for minutes, so the kept version decays with time.

## Third series

These ran on 4 vCPUs of a busy machine, with 2 scheduler slots per node, for 4 minutes at 300 actions/s. The standard errors are 1.7, 2.0 and 0.5.

| Switch | p50 | p98 | Storage CPU | Verdict |
| --- | ---: | ---: | ---: | --- |
| A clock probe starts its round beside one in flight | -2.6 | +0.2 | +0.2 | Kept |
| It asks both voters at once | -3.6 | -2.5 | -0.7 | Not kept: about 5 more frames, for about two standard errors |
| Background slices of 60 µs instead of 250 | -1.3 | 0.0 | +0.1 | No gain |
| Twelve yields in storage nodes only | -0.9 | -0.5 | +3.2 | Worse |
| Four proposals in flight instead of two | -0.2 | -1.1 | -0.2 | No effect at this rate |
| The writer and the workers send at once | -3.4 | -1.6 | 0.0 | As above |
| The leader applies on the loop | -5.8 | -6.1 | -2.1 | Not kept. It gained nothing with 4 slots, and an apply can wait for the disk |

One run of 35 s on the layout of `burst` repeated five of these, with standard errors of 1.8 and 2.9. On p50 and p98, four proposals had -4.7 and -7.9, and twelve yields in storage nodes -0.7 and -5.9.
The probe's own round had -0.8 and +4.9, so **its gain is not established**. Both voters and shorter slices had no effect.

A run that was overloaded instead had +4.4 on p50 for batches of 0.1 ms instead of 1, and +1.6 for a loop that gives up its slot after waking a goroutine.

## Whole builds

Two clusters ran saturated at once on the same 4 vCPUs, in both orders. The figures are the change in CPU time per call, in percent. Identical builds differ by up to 5.

| Variant | Storage | Gateways | Generator | Verdict |
| --- | --- | --- | --- | --- |
| Huge pages for the heaps of gateways and the generator | -5, -5 | -10, -10 | -13, -11 | Kept. Storage did not change, so the gain is 5 to 8 |
| Huge pages for the code, from the page cache | -4, +5 | -2, +7 | -3, +8 | No gain |
| The same, as a private copy (one run) | +5 | +7 | +3 | Worse |
| Profile-guided optimization | -5, -1 | -4, -3 | -5, -3 | Not kept. A cold build took 220 s of CPU time, and unloaded it gained nothing |

A gateway has huge pages only while its headroom is 32 MiB or more. An idle one has 4.6 MB of anonymous memory, against 4.5 before.
Faulting them in ahead of use, as a storage node does, raised the peak in `TestGatewayMemory` from 200–206 MiB to 206–220. Without that it is 205–209.

A storage node aimed for a collection every 2 s, so less allocation would not have made them rarer. Using its whole headroom from about 13 MB/s on was not timed by itself, and [was reverted](gc-headroom.md#rarer-collections-on-storage-nodes).
The generator was thought to collect ten times a second, but it had a ballast. The same policy now replaces that.

## Removing tables

The worst windows of [the long run](background-work.md#seven-minutes) overlapped removals of tables. The file system is mounted with `discard`, so an `unlink` keeps the disk busy until
all its blocks are free. One thread synced 8 KiB every 0.5 ms while another removed 64 MiB, eight times on a shared machine. The figures are each period's slowest sync.

| Period | Its length, ms | Slowest sync, ms |
| --- | --- | --- |
| No removal | 200 | 5 to 9 |
| `unlink` | 15 to 35 | 10 to 28 |
| Truncating the unlinked file by 2 MiB every 5 ms | 210 to 260 | 5 to 8 six times, 16 and 19 |

A compaction of level 0 removes ten times as much, one file after another. The engine now truncates in steps, and pauses three times as long as each step took. It leaves a table that a checkpoint links to.
Pebble's own pacing was not used, because it spaces whole files. **No long run has shown yet that this removes those windows.**

## Not built

- **Pooling the remaining allocations.** No site is above 0.5% of the samples, and a pool costs about as much as the allocator, since both touch cold memory.
  One slab for a response's evidence removed 11% of a gateway's objects but only 2% of its bytes, and was not kept.
- **The gateway's clock in place of the probe,** if it is in another zone and agrees with the leader's. It could gain two thirds of the bound above. But a TTL would then depend on the zone
  label of a gateway being true, and gateways often share machines with storage nodes.
- **One connection for appends and acknowledgements, and fewer probes.** [fewer-frames.md](fewer-frames.md#probes-and-acknowledgements) has the reasons, and sharing a write gained nothing above.
