# Ten minutes of load, and the causes of slow windows

## Problem

`burst-none-10m` and `overload-compaction` had not run since background work was sliced, and the late peak after an overload of large data had a [fix](cold-reads.md#scans-skip-the-blocks-of-other-partitions) that no cluster had confirmed.

## Method

Each run had 32 vCPUs to itself. The commits whose subjects start with `tailprobe:` log every action, flush, compaction, collection, table removal, new log segment, slow sync and hedge.
`perf` samples the storage nodes' CPUs at 250 Hz, and a script reads the steal time and the disk's counters every 100 ms. For each slow window, the analysis takes its largest group of slow actions and lists what overlapped it.
Expiry sweeps, checksums, splits and truncations had no probe of their own, and would show only in the CPU samples. No run had a wrong answer.

## `burst-none-10m`

The build was 8032ac6d with the probes, the seed 9101, and the steal time 99 s. The search found only 716 actions/s, about half of the usual capacity, for a reason that was not recorded. So the load was 430 actions/s, and the nodes were 55% busy.
**The target is missed: the worst window had 6.5 times the median of 20.4 ms**, and `recovery_seconds` was 45. No action failed.

| Windows of 2 s, of 299 | p99, ms | What overlapped their slow actions |
| --- | --- | --- |
| 23 | 33 to 133 | Steal time, of about 2 to 7 CPUs. All were in the first 252 s, which had 97 s of it |
| 2 | 56, 82 | The disk wrote 128 and 196 MB within about 0.2 s, and the log syncs of all three nodes took 30 to 67 ms |
| The other 274 | Up to 30, or 1.5 times the median | The worst had a collection, steal time or a smaller stall of the disk |

**The stalls of the disk were probably not the nodes' writes.** There were five, at 516, 521, 526, 531 and 541 s, which is the period of the kernel's write-back. These machines keep dirty pages for 600 s (`vm.dirty_expire_centisecs`),
and the compilers had run 600 s before. The nodes' own tables were synced in at most 11 ms. The cause is inferred from those times, and no run with `sync` after the build has repeated this scenario.

The log passed 1 GiB and the compactions grew to 0.13 CPUs per node, with no trend in p99. That says little about 920 actions/s, where a node is 85% busy. [The last long run at that rate](background-work.md#seven-minutes) missed the target.

## `overload-compaction`

The build was main after the change of the [hedges](failover.md#hedges-during-a-pause), with the probes, the seed 9201 and 25 s of steal time. The period after the burst was 100 s instead of 60. **It met every target.**

| Capacity; sustained, actions/s | Stability | Broken; timeouts | Refused or failed | Baseline p99 | Recovery | p99 from 30 to 60 s after |
| --- | --- | --- | --- | --- | --- | --- |
| 360; 235 | 0.985 | 0; 0 | 27 actions | 24 ms | 0 s | 1.36 times the baseline's |

Compactions took 0.4 to 0.6 of a node's two CPUs during the burst and 0.3 afterwards, with level 0 at 4 to 8 sublevels. In the second half of the burst, p99 over 20 s was 52 to 224 ms, also with no steal time.
The three nodes then wrote over 300 MB/s to one disk. Those windows were not attributed one by one.

**A job that yields also while it is behind its budget** alternated with the default in each of the last 40 s: p50 was 14.7 ms with both, and p99 31 against 28 ± 2 ms. It was not kept.

Two smaller runs had all three nodes on 2 vCPUs of a busy machine, caches of 128 MiB and a burst of 200 s:

| Capacity | Sustained | Stability | Recovery | Steal, s | After the burst |
| --- | --- | --- | --- | --- | --- |
| 260, given | 105 | 0.73 | Not within 100 s | 0.9 | The baseline left 13% of a CPU idle per node on the empty store. Compactions then took all of that, and repaid their debt in 60 s |
| 107, searched; data on a tmpfs | 68 | 0.95 | 20 s | 1.3 | The same switch gave a p99 of 33 against 28 ± 2 ms |

So the recovery still fails where the baseline leaves no CPU time for the compactions of the grown store.

## The late peak after an overload

`burst --rate 1534` ran twice with caches of 256 MiB and a baseline of 12 s. **Both runs missed the recovery and the goodput, with 312 and 231 s of steal time.** The first had steal time nearly throughout. The second had none from 8 s to 56 s, and its burst ended at 32 s:

| Seconds from the end of the burst | -24 | 4 | 8 | 12 | 16 | 20 | 24 | 28 | 32 to 56 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Steal time in 4 s, s | 0.1 | 0.2 | 0.1 | 0.5 | 0.3 | 0.1 | 4.6 | 24 | 21 to 46 |
| Action p99, ms | 47 | 73 | 51 | 50 | 62 | 52 | 159 | 207 | 259, up to refusals |
| Sublevels of level 0 | 7 | 11 | 9 | 9 | 8 | 7 | 6 | 6 | 6 to 9 |
| Uncached reads, % of a CPU | 10 | 18 | 15 | 14 | 14 | 11 | 11 | 18 | 18 to 22 |
| Compactions, % of a CPU | 18 | 30 | 28 | 29 | 31 | 29 | 24 | 21 | 25 to 36 |
| Idle, % of a CPU | 20 | 17 | 18 | 17 | 17 | 20 | 27 | 18 | 11 to 19 |

- **Level 0 no longer multiplies the cost of reads.** They took at most 1.8 times their earlier CPU time, where [their time had risen fivefold](background-work.md#the-late-peak-after-an-overload), waits included. Its depth was back to 7 after 20 s, with no peak.
- **The late peak began and ended with the steal time,** in both runs. In the first, p99 fell to 55 ms in the one late interval without any. With this cache, 920 actions/s keep a node 90% busy, so withheld CPU time builds a queue at once.

The runs that first showed the peak did not record their steal time, so either cause may have been theirs. A third run had the three nodes on 2 vCPUs, caches of 128 MiB, 240 actions/s, a burst of 600 and 0.35 s of steal time.
It recovered at once, and its p99 from 30 to 60 s was 0.81 times the baseline's, at 9 or 10 sublevels. **No full-size run has been quiet for the whole minute after its burst.**
