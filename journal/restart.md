# Restarting a node with data

Two gaps were reported: a restart with 2 GB per node took up to 24 s, and a node's return stalled writes for 1.4 s.

All figures are from three storage nodes with 2 GB of tables and 1.1 GB of log each. They shared 5 vCPUs with a gateway and the
generators, on a machine with a load average of 60 to 130. A node was killed, and its files were evicted from the page cache with
`posix_fadvise`. The disk is probably cached by the host: it read 1 GB in as little as 0.75 s. Builds alternate, and every run is listed.

## Opening the log

The 24 s were not reproduced; the longest restart here took 4.4 s. Goroutine dumps showed the node in `pread` under `replaySegments` for
nearly all of `Open`. It read and verified the whole retained log, which is 1 GiB, or up to 4 GiB while a follower lags. At 125 MB/s that
would take 9 to 34 s. Wrong guesses: the rewrite of the last segment, the manifests and Pebble's table checks did not appear in the dumps.

| Option | Verdict |
| --- | --- |
| Read the segments in parallel | Not built. It cannot help on a disk with a bandwidth limit |
| An index file per sealed segment | Not built. It needs a new format and work for every segment, and damage would go unnoticed |
| Drop the flushed segments at `Open` | Not built. After a restart, a follower that was already behind would need snapshots |
| Start at the newest flushed checkpoint, and index the rest in the background | Kept. The format is unchanged, because a segment already opens with a checkpoint |

| Seconds, idle cluster | Before | After |
| --- | --- | --- |
| Until the node is open | 1.90, 0.80, 0.75 | 0.20, 0.20, 0.25 |
| Until `/readyz` | 2.87, 1.06, 1.44 | 0.66, 0.73, 0.68 |
| Until open, beside 6,000 puts/s | 0.74, 1.16, 0.89 | 0.26, 0.31, 0.23 |

Damage in the skipped segments used to discard every later record. Now it discards only those segments, whose entries are all flushed.

**What remains** is applying the unflushed entries again, which the memtables bound. About 590,000 puts of 100 bytes took 3.2 s of CPU, in
equal parts the overlay's tree, the request records' tree and the commit. Under `write-heavy` a node is ready after 1.6 to 2.7 s, against 2.1 and 4.4 s before.
Compactions run unpaced during that time, and took 41% of the CPU in one profile.

## The stall

**First guess: the leader's log reads.** A leader read a lagging follower's entries on the shard's worker, with two `pread`s per record and up
to 8 MiB at a time. A goroutine now makes those reads. In the simulation, with 1 ms per read, the slowest write went from 406 ms to under 50.
On this disk it made no clear difference. After 15 s of downtime at 6,000 puts/s, the slowest put took 69, 98 and 132 ms before, and 85, 105 and 73 ms after.
It stays for disks that are slower.

**The cause: leadership transfers.** The stall appeared only with `write-heavy`, whose conditional writes make a cold node's backlog expensive, and always 3 to 5 s after the
return. That is `StableDelay`. Temporary logging showed two faults:

- The controller judged each shard by itself. It moved the first shard that had caught up, while the other shards' backlogs held each of the node's workers
  for 0.3 to 0.9 s at a time. Writes wait during a transfer.
- The target had just been promoted, and had not applied that entry. It ignored `MsgTimeoutNow`, and the leader waited for its timeout of 1 s.

Balancing now waits until every replica with data on the target node is in sync. Any transfer by the controller needs a target that reports itself as a voter.
A follower also applies its committed entries before it handles `MsgTimeoutNow`. These three were not measured separately.

| Slowest put after the return, beside `write-heavy` at 120 actions/s | ms |
| --- | --- |
| Before | 1,091, 1,098 |
| With the log changes only | 1,234, 317, 1,123 |
| With the transfer changes too | 93, 354, 102 |

The cause of the 354 ms was not examined. The returning node's catch-up shares the cores with the leaders here.

## When a replica trusts its witness

After a restart without a reboot, one answer is enough. Each node has a **witness**, a small file on a tmpfs that it maps into memory. Before a
replica sends a vote or an acknowledgement, it stores its synced term and log position there, which takes no system call. A leader also stores the position
of an entry that its followers commit before it has synced it. The witness outlasts
the process, and no copy of a disk includes it. A restarted replica takes its own log as its floor, or that committed position if it is later, if all of these hold:

- The witness covered the replica's floor when it was written, and the disk has the synced term and entry.
- Another voter has seen no process of this node without that witness since then. Such a process, on another machine or of an earlier
  release, would have asked that voter for a floor. Heartbeats carry the witness's ID, and each node remembers in memory what it has seen.
- The shard's newest committed configuration is one that the witnessed log contains.
