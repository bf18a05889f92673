# Data beyond memory

The first run with 3.7 times more data than memory left three problems: 2,500 leader handovers during the load, an action p99 of 2.0 times
baseline during a rebuild, and no profile of the uncached read path.

The runs below use 3 storage machines with 4 vCPUs and one with 8 for the gateway and the generator. A process locks all but 2.0 GiB of each
storage machine's available memory. `cold` has 125,000 users, 9.4 GB per node. The generator loads once and keeps its checker while the servers restart
with other builds; switches that change at run time alternate the arms. No answer was wrong.

These machines are noisy. An action takes about 75 ms of round trips without load, the hypervisor withholds up to 1 vCPU, and p99 at one rate moved
between 113 and 159 ms with no change. A disk read takes 0.1 to 0.2 ms, probably from the host's cache. Counters are therefore better evidence than p99.

## Handovers during a bulk load

A node with write pressure for 0.5 s gave its shards to peers that had none at that instant, and the controller moved them back 10 s later. But a load
keeps level 0 of every replica between 5 and 13 sublevels, and each reaches the limit of 12 in turn. No peer is a better leader.

Heartbeats now say whether compactions were behind (7 sublevels) in the last 10 s. If most peers say so too, the leader keeps its shards until its
pressure has lasted 10 s without a break (0320cde).

| Load | Handovers | Per minute |
| --- | --- | --- |
| Before, the first 231 s | 1,193 | 310 |
| After, the remaining 392 s of the same load | 68 | 10 |
| After, a whole load of 512 s on other machines | 755 | 88 |
| After, two loads of a tenth, 31 and 33 s | 278, 0 | |

Of the 10 episodes of the whole load, the 4 late ones that were examined each followed at least 6 s at 12 or 13 sublevels, during which the load stood
still. The handover resumed it, so those are useful. Episodes in a load's first 10 s occur at 2 to 6 sublevels, so their cause is a flush or the log. They remain.

## The uncached path

Wrong guess: that Bloom filters, index blocks or partition fills would dominate. At 450 actions/s, filter and index blocks took 4% of a node's CPU,
partition fills 4%, and all of `Store.Read` 14%. Applying writes took 36%. Block sizes and filters were left alone.

### An append to the Raft log read from the disk

The cluster with a tenth of the data, which fits in memory, still made 5 to 8 disk reads per action, of about as many bytes as it logged, and
threads were found blocked in `pwrite`. A recycled segment has left the page cache, and the kernel reads a page before it changes a part of it.
That read preceded most fsyncs. The writer now overwrites the append's last page with zeros first (871fa9a).

| Disk reads per action at 300 actions/s, compactions included | Before | After |
| --- | --- | --- |
| 9.4 GB, two pairs | 10.0, 15.1 | 8.9, 7.4 |
| 0.9 GB, two pairs | 5.4, 10.1 | 5.9, 5.3 |

The switch gains less than the reads suggested, and made no visible difference to the sync time on these disks. Prefetching the segment was not built: it
would read every byte that is about to be overwritten. With all changes of this file, and other work on the apply path, `cold` went from 11 to 15 reads per action to 3.3 to 4.1.

### A lookup per write after every restart

15% of the CPU was spent seeking request records that did not exist. The filter of [recent IDs](request-ids.md) started with its floor at the end of the latest
stored hour, so it was off for up to an hour after a restart, a snapshot or a split. The shard's state now stores a bound on the IDs' times (2e902d1). An earlier release
drops the field with its first write, which restores the old floor, so a rollback cannot leave a bound that is too low.

| 400 actions/s, three pairs | With the lookups | Without |
| --- | --- | --- |
| Server µs per call | 52.1, 55.6, 52.1 | 48.7, 49.5, 47.9 |
| Disk reads per action | 5.1, 5.1, 4.8 | 4.0, 4.0, 4.2 |
| Action p99, ms | 142, 202, 158 | 129, 137, 118 |

### Rejected: a spare worker per disk read

A request worker that waits for the disk delays cached requests. cf6fb29 started one more worker per table read in progress, up to 32, while the queue
was not empty. To stand for network storage, each read that missed the page cache slept for another 0.7 ms.

Single pairs looked convincing: p99 fell from 491 to 241 ms and from 307 to 203. But the arm without spare workers had always come first after a step in the
rate. Three alternating pairs at a constant 400 actions/s gave 142, 157 and 162 ms without and 151, 141 and 173 ms with them, and 47 against 51 µs per call.
Spare Raft workers changed nothing either (241 against 250 ms). "storage: remove the spare request workers" removes it.

`cold` makes about 500 reads/s per node, a tenth of what 4 workers can wait for. A workload in which most gets miss would reach that limit, and
should try this again, counting only the reads that block.

## Rebuild

The ceiling and the ramp described here were replaced later (repair-speed.md).

A snapshot ran at 128 MiB/s per sender, or at 16 MiB/s for 1 s after the request queue's delay exceeded 5 ms. That delay stayed near 1 ms while latency rose,
because the cost is spread over CPU, the link and the disk. The new node used about 1 core per 100 MB/s. The 0.9 GB cluster at 200 actions/s, 6 s each:

| Snapshots, at most 128 MiB/s per sender | Sent, MB/s | Read from the senders' disks, MB/s | Action p99 |
| --- | --- | --- | --- |
| Nearly paused, three periods | 0 to 2 | 7 to 9 | 151 to 196 ms |
| Chunks of 1 MiB, the kernel's read-ahead | 152 | 99 | 220 ms |
| Chunks of 128 KiB, read-ahead of at most 256 KiB | 102 | 40 | 162 ms |

Chunk size and read-ahead were not measured separately. These disks' `read_ahead_kb` is 8,192, which Pebble's sequential mode doubles. Two changes followed:

- Scans keep Pebble's own read-ahead (a03931d). Compactions keep the kernel's, since they read whole files.
- A node compares the mean duration of its requests over 0.5 s with a baseline, which it learns only while snapshots are absent or at their minimum rate.
  1.25 times that counts as congestion. The rate starts at the minimum, rises to the maximum in 30 s, and is halved when congestion begins. A chunk holds 8 ms of
  the rate. Without foreground traffic the rate is the maximum (f81eefb).

| One node emptied, 200 actions/s | Before | After |
| --- | --- | --- |
| 9.4 GB: rate | 57 MB/s, in the first minute | 33 MB/s, 293 s |
| 9.4 GB: p99 of the rebuild, and of the period next to it | 172 and 114 ms: 1.51 | 167 and 113 ms: 1.47 |
| 9.4 GB: median p99 of 5 s windows | 167 against 111 ms: 1.50 | 149 against 126 before and 112 after: 1.2 to 1.3 |
| 9.4 GB: senders' disk reads | 94 MB/s | 64 MB/s |
| 0.9 GB: duration, and p99 over that of the period before | 20 s, 1.33 | 44 s, 1.38 |

**The gain is small and the rebuild takes 1.7 to 2.2 times as long.** The typical window is better, the p99 of the whole rebuild is the same within the noise, and
each cell is one run. The pacing stays because the old signal did not see a latency that had risen by half. The earlier ratio of 2.0 came from machines with 2 vCPUs, where the rate was
already at its minimum; that size was not run again, and only the smaller chunks and read-ahead could help there.

## Open

- The first set of machines had to be abandoned when the hypervisor began to withhold 1.3 to 2.2 of one storage machine's 4 vCPUs. Requests then queued in the network before
  that node, with 14,000 calls outstanding at the single gateway and 500 at the node. Little was shed, and **goodput fell to 5%** of 200 to 300 actions/s with a timeout of 2 s,
  also with snapshots nearly paused. Shedding for network queues looks at the median round trip, which one slow node of three probably does not move.
- A node that restarted with an empty page cache, directly after an overload, got its leaderships back within 8 s, while its compactions read 148 MB/s. 311 actions of about
  3,500 failed in the next 17 s.
- The controller repairs shards in the order of their IDs, 8 at a time. In one rebuild a single node led all of those, so the other sent nothing.

## Thirty minutes of overload

`overload-30m` at c5ddcfa, on one machine with 8 vCPUs: 559 actions/s, 5 times the capacity of 112 at p99 100 ms, and 1.7 to 2.7 times the goodput. There was **no election and
no leader change**, no peer was suspected, and no answer was wrong. Recovery took 2 s.

| Minutes | 0 to 10 | 10 to 12.5 | 12.5 to 15 | 15 to 17.5 | 17.5 to 30 |
| --- | --- | --- | --- | --- | --- |
| Goodput, actions/s | 335 | 277 | 209 | 248 | 280 |
| Admitted actions that failed | 19 | 5,023 | 7,821 | 4,180 | 7,969 |

After minute 10 the admitted p99 rose from 0.6 s to between 1.3 and 2.0 s, against a timeout of 2 s. The cause is not established: each node's data passed its cache of 1 GiB at about
that time, and the hypervisor's share was not recorded. A storage node's resident set reached 1.3 to 1.5 GiB within 10 minutes and peaked at 1.55 GiB; the largest gateway's peaked at 61 MiB.

### A backlog on the node that does not shed

After the changes to admission, the scenario ran twice on one 8-vCPU machine, with one seed and about 1,130 actions/s, 5 times a capacity of 226. The three
storage nodes share 2 vCPUs. Neither run had an election or a wrong answer. A p99 is the median over 2 s intervals.

| Minutes | 0 to 5 | 5 to 10 | 10 to 15 | 15 to 20 | 20 to 25 | 25 to 30 |
| --- | --- | --- | --- | --- | --- | --- |
| 8a6e56f: goodput, actions/s | 415 | 451 | 410 | 357 | 334 | 309 |
| 8a6e56f: admitted p99, ms | 439 | 389 | 406 | 525 | 600 | 668 |
| 8a6e56f: failed actions | 0 | 0 | 0 | 0 | 0 | 0 |
| 91c5c3a: goodput, actions/s | 388 | 392 | 329 | 317 | 313 | 355 |
| 91c5c3a: admitted p99, ms | 528 | 520 | 659 | 643 | 643 | 655 |
| 91c5c3a: failed actions | 0 | 0 | 0 | 16 | 0 | 0 |

The timeouts are almost gone, but **both runs missed the required recovery**. At 8a6e56f one node ended the overload with 10 sublevels in level 0, and the others with 3 to 5.
Its compaction kept the storage CPUs 95% busy for another 48 s. That node had refused calls in 31 of 190 periods of 10 s, and the others in 180. Their shedding kept its
queue short, so its compactions yielded the CPU, and each brief shedding of its own excused the backlog again. A run at b386904 on a slower machine, stopped after 18 minutes,
had the same pattern: the two nodes that rarely refused reached 8 and 9 sublevels, and the third stayed at 4.

A node now compacts as if it were overloaded once its peers have been for 30 s (91c5c3a). The second run also has the smaller block cache and garbage collection headroom, and b386904.

| | 8a6e56f | 91c5c3a |
| --- | --- | --- |
| Most sublevels on any node | 11 | 6 |
| Storage CPU use before and after the overload | 0.66 to 0.75; 0.87 to 0.98 | 0.74 to 0.83; 0.80 to 0.95 |
| Median p99 from 2 to 60 s after the overload, over the baseline's | 1.5 | 1.3 |
| Intervals above 1.5 times the baseline, of 29 | 15 | 10 |

The backlog is gone, and the recovery is still not met. The baseline is measured on 88 MiB of data, and the recovery on 2.8 GiB per node, which costs more CPU on
cores that were already 80% busy. That is the probable cause; no run has measured a baseline at that size without an overload.

The stopped run also had 8 elections within one period of 10 s, after 5 minutes: one node lost its 4 leaderships and the controller returned them. Its logs were not kept, so the cause is unknown.
