# Power loss and slow disks on separate machines

## Problem

SIGKILL keeps the page cache, so no test on one machine shows that an acknowledgement follows a real fsync. The simulation
models lost writes, but only as we understand them.

## Method

Three storage VMs (2 vCPUs each) and one VM for two gateways and `kvbench run history` with 96 clients, 2 ms apart. A power
loss killed the processes and dropped every unsynced write. Over 200 s: six losses of one node, six of all three at once, then
one node's disk limited to 20 operations/s (about 450 ms per fsync) and another's to 200.

## First run

- 799,754 operations checked. A `write-heavy` load beside it had no wrong answer, its read-back included.
- After a loss of all nodes, writes resumed 1 to 2 s after the processes were started. A loss of one node did not show in the
  one-second write counts.
- **The checker gave up on two partitions.** Writes with unknown outcomes stayed open for a minute, and the search tried every
  subset of them. That is a failure of the run, not a pass; `checking.md` has the fix and the verdict on the saved history.
- **A slow disk on a leader cost almost all throughput**: 30 to 460 writes/s instead of 2,200 at 20 operations/s, and about 800
  at 200. The wrong guess was that two fast followers hide a slow leader. They commit without it, but the Raft library
  applies an entry only once it is stable locally, and the leader answers after applying. An fsync of 450 ms never reached the
  1 s stall timeout for long. When it did, the controller gave the leaderships back three seconds later.

## Fix

| Option | Verdict |
| --- | --- |
| A shorter stall timeout | A busy disk would then cause elections, and equally slow disks would stop the cluster |
| Apply committed entries before the local fsync | Safe here, but it needs the library's synchronous mode, and the slow disk still delays flushes |
| Compare with the peers | Chosen |

Each node reports the share of the last 1.5 s in which an fsync was older than 10 ms. A node above 50% while most peers are below
15% hands its shards over and gets none for 10 s. In virtual time, with 100 ms fsyncs on the leader, a write and a 10 ms pause
took 114 ms without this and under 25 ms with it.

## Second run

The same schedule at commit 62b04ea: 1,166,367 operations checked, no violation and nothing undecided. Each slow node handed over
its shards within 2 s, and action p50 stayed at 130 to 290 ms, against 160 ms with healthy disks.

## Recycled segments

An append now overwrites its last page of a recycled segment with zeros first (871fa9a). Segments are recycled only once the log exceeds
1 GiB, so the run at 8a6e56f added a load with 20 KB values, which filled a segment about every 5 s, and began with a full log.

The schedule was six losses of one node alternating with six of all three, 22 to 24 s apart, then 20 s with one disk at 20 operations/s.
At all 24 restarts the newest segment was a recycled file: it had its full size and had been created over a minute earlier.

1,432,778 operations were checked, with no violation, and the load had no wrong answer. No node changed its identity or logged damage.
After a loss of all nodes, most actions succeeded again 2 to 4 s after the processes were started.
