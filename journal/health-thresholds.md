# The thresholds of node health

[The manual](../docs/health.md) says what an operator sees, and [the design](node-health.md) gives the reasons. This entry has the exact rules, for someone
who changes `internal/health`. `sudo scripts/test-network-faults bin/kvgate FAULT` tests a cut link, or the loss of large packets, on real processes.

## Failed nodes

| Case | Timeout |
| --- | --- |
| Its port refuses connections | None |
| It is silent | 8 times the recent peak round trip, from 200 ms to 1.6 s. It is 1.6 s if either node has shed load, or run a timer 100 ms late, in the last 2 s |
| Either node cannot open its connections to the other, although it accepts the other's | 200 ms more than for silence |
| An fsync, the state machine or all its Raft workers are blocked | 8 times the peers' median blocked time, from 1 s to 8 s. It is 8 s if the node has run a timer 100 ms late in the last 2 s, or if only its reads are slow |

The followers of a failed leader campaign in turn, 50 ms apart. A new term's votes get 8 times the voters' fsync time before the next campaign: that of the running fsync or the one before it, which counts for 250 ms once the disk is fast or idle. The timeouts grow with load because an election would add to it, and
because other leaders would not help if all disks are saturated. A node counts silence and blocked time in its own ticks, so one that
was paused or starved suspects neither its peers nor its disk.

A peer is in a *crash loop* once three of its processes in a row have each run for less than 20 s, as after a bad sector under a supervisor. Its shards
then count as under-replicated, and `kvgate status` names the loop. From 30 s after the first of those exits, its replicas move as in a drain, to nodes that have run for 20 s.
Without such a node it keeps its votes. It gets a new replica only for a repair that no other node can take.
The loop ends when a process has run twice as long as the longest of them, from 5 to 20 s. The node's data is not quarantined.

Peers keep sending heartbeats to a node that is silent, cut in one direction or in a crash loop after its replicas have moved, until it has worked for 30 s or is removed.
So every controller knows the fault. A controller that cannot reach a node polls and instructs it through another one, so a cut link stops no repair.
If the link between two voters is cut, the third one leads, and after 2 minutes one of the two [moves to a spare node](../docs/shards.md#placement).
So does a voter that has received nothing for 2 minutes, as behind a path that drops large packets.

## Slow and unreachable nodes

1. **A gateway suspects a node** when requests to it spend over 25 ms on the way, and 8 times as long as those to other nodes. Time in the
   node's request queue does not count. A gateway that suspects nothing sends no probe.
2. **It probes the node together with two of its peers**, every 50 ms, on the connections that carry requests. A probe is late if it takes
   8 times as long as both others. The gateway complains when a probe has waited 400 ms, or when the late ones among the last 16 add up to
   400 ms. Each counts for at most 200 ms, so one stall is not enough. A delay of 100 ms or more counts for at least 2 s. The sum must also be
   8 times the jitter of most peers' recent probes. After a verdict it probes every 400 ms, unless the node seems prompt within 2 s of a stalled request.

Leaders also avoid a follower whose heartbeats take 8 times as long as their other peers', and at least 10 ms, when they confirm reads.
A write waits only for the faster follower.

### Links between storage nodes

Gateways cannot see loss or delay that affects only replication, so each node also times its last 48 heartbeats to each peer. A link is *late* in
either of these cases:

- Round trips that took over 50 ms longer than the shortest add up to 500 ms in both directions together, and to 8 times the jitter of the
  peer's other links. Each counts for at most 200 ms. While the Raft connection carries nothing, as on a path that drops large packets, every heartbeat counts.
- The shortest round trip is over 25 ms, and 8 times that of the peer's other links.

A node whose links to most peers have been late for 400 ms is `slow`. After a stall, heartbeats go every 5 ms
to collect evidence, for up to 4 s and then for a tenth of the time.

Packet loss is random, and so is the time to detect it. At 10% it is 1.2 to 1.4 s at the median and under 2 s in nine of ten simulated runs.

A node that sheds load with 75% of its CPUs in use is not evicted. With equal loss on all links, chance evicts one node in about 2% of simulated runs, before
the links have a history.

## Slow and full disks

| Symptom | Reaction |
| --- | --- |
| For half of the last seconds an fsync has been running for over 10 ms, and most peers have that an eighth as often | The node is `slow_disk` after about 2 s |
| For a third of the last seconds a read has been running for over 100 ms, or for over 25 ms while requests queue, and most peers' disks wait an eighth as long | The node is `slow_disk` after about 2 s, unless it lacks CPU time |
| The node has refused writes for 0.5 s in total because its log or compactions are behind, and most peers have not | The node is `slow_disk`. If most peers' compactions are behind too, as in a bulk load, it first waits for 8 s of continuous refusals |
| The disk is [full](../docs/operations.md#full-disks), and another voter has had clearly more space for 400 ms | The node transfers its leaderships to that voter |

A node with a slow disk transfers a leadership only to a voter that has disk space, takes writes and is not shedding load.
A node with slow reads keeps its vote, and also keeps the leadership of a shard that has no quorum without it.

## Data directories, and other details

A node checks its data directory twice a second, because writes to an open file succeed even after the file is deleted.

- If the directory or its files were deleted, moved or unmounted, or a write fails with an I/O or permission error, the process exits and names the cause.
- If the file system is out of inodes or quota, the disk counts as full.
- If the file system reports no size, as ramfs does, the node keeps no reserve and the status shows 0 free bytes.

In a fleet of 64 gateways or more, a gateway without traffic can take up to 12.5 s to start probing. If an evicted node has not transferred its leaderships within 200 ms, the followers elect
new leaders without it. A hot shard that saturates only its leader's network link looks like a slow node. A node that most of its peers cannot reach gets a new replica only if no other node can take it,
and a node whose release is too old gets none.
