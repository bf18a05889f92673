# Evicting the leaders of a slow storage node

## Problem

Peers' heartbeats found only dead nodes and bad disks. A node that was starved, slow on the network or cut off from the gateways kept its
leaderships, and an action touches nearly every leader. The disk rules were spread over `pressure.go`, `stall.go` and `election.go`.

`kvbench run overload-*` on 8-vCPU virtual machines, with 6 storage nodes and 12 gateways at 40 actions/s. The figures are the success ratio,
and the p99 over its baseline, from 2 s after the fault:

| One storage node | 8f21311, one run | Now, seeds 1 to 3 |
| --- | --- | --- |
| Runs 10 ms of every 100 | 77% | 100%; 1.02, 0.75, 1.51 |
| Has 100 ms of delay | 71% | 100%; 0.21, 0.93, 0.08 |
| Loses 25% | 72% | 100%; 0.83, 0.73, 0.24 |
| Is unreachable from the gateways | 11%, and the status was healthy | 100%; 0.16, 0.96, 0.10; the status names it |

A ratio far below 1 means that the baseline of that run was disturbed, so it proves little. An earlier build gave 0.70, 0.91, 0.99 and 1.23, with
100% success.

With two of three nodes paused, 81% of the puts had an unknown outcome and a refusal took 1,991 ms at p99. Now none has, and it takes 2 ms.

## Design, and the options that were rejected without building them

- **Probes on demand.** Probing every node ten times a second would be 720,000 probes/s at 600 gateways and 120 nodes. So request latency only
  raises a suspicion, and probes follow for that node.
- **Probes, not request latency, as evidence.** A hot shard raises its leader's request latency. A probe is answered on the connection's reader,
  and is compared with simultaneous probes of two peers, which cancels a slow gateway and a uniform overload. A saturated CPU still delays the reader, so
  a node that sheds load at 75% utilization is exempt. Utilization alone would also exempt a busy node with a bad network.
- **One probe in flight, with a bounded weight.** With a probe per tick, one 400 ms pause would be eight late probes. Counting late probes
  instead of adding their delays would need about 1.6 s at 25% loss.
- **The peers decide.** The controller needs the metadata leader, which may be the slow node, and the node itself may hear no gateway. Each peer counts
  the verdicts itself. Any peer's judgement goes to the node in a heartbeat and from there to the others, so all views converge.
- **The majority is one of all listed gateways.** A majority of those with traffic cannot be known by a peer that leads nothing. So peers ask idle gateways
  to probe, in the reply to the leadership poll. From 64 gateways on that request wakes no poll, because it would use up the budget of leader announcements.
- **Transfer first, take over after 200 ms.** A transfer loses no write in flight, but needs the slow node's messages. A follower's takeover is the
  election that a transfer starts. Merely forgetting the leader would race with its next append, which ends a pre-vote.
- **At most one voter, without coordination.** Only the strictly worst voter of a shard gives it up, and a tie moves nothing. "The first one evicted" can differ
  between observers and pass a leadership back and forth. A test searches all combinations of states for such a cycle.
- **Confirmations follow the heartbeats.** A slow follower has no gateway traffic. Avoiding it is a local choice that costs nothing, so it needs no
  evidence. Without it the simulation's starved and lossy cases miss their p99 even after the eviction.
- **Refusal without a quorum.** A circuit breaker would need trial requests. After 1 s each operation instead gets one attempt, and only at a node that answers
  probes. A leader without a quorum refuses before it proposes, so that attempt has a known outcome.

## What failed

- Reporting every verdict to all peers cost a gateway 123 probes/s in a model of a noisy overload of 30 nodes. Peers that have not asked now hear only complaints.
- The first version required every complaint to last 200 ms while the node answered heartbeats, so that a pause would evict nothing. A lossy node misses
  heartbeats too. On separate machines its first eviction came after 1.9, 1.8, 1.6 and 1.5 s. Only unanswered probes can come from a pause, so late ones now
  count at once: 1.2, 1.3 and 1.3 s.
- Treating an fsync as congestion only from 100 ms, to save a constant, failed `TestSnapshotYieldsToForegroundTraffic`. It stays at 50 ms.

## Separate machines

Six storage nodes and three machines with two gateways each, all with 2 vCPUs and TLS, at 100 actions/s. Their traffic went through tunnels, so the baseline action p99 was
about 200 ms. Delay, loss and the partition were applied to packets.

| Fault | First eviction | Afterwards |
| --- | --- | --- |
| 100 ms of delay | 0.6 s | No failure, p99 219 to 268 ms |
| Runs 10 ms of every 100 | 0.9 s | No failure, p99 254 to 340 ms |
| Unreachable from the gateways | 0.7 s | No failure, p99 226 to 248 ms |
| 25% loss, three times | 1.2 to 1.3 s | No failure in two runs, with p99 up to 191 ms and, in one second, 463 ms, which is over twice the baseline. In the third, admission was already shedding 4 s before the fault, and went on |

Four minutes at 2,500 actions/s and one minute on a single hot partition moved no leadership and changed no condition. The first is weak evidence, because admission let only about 30
actions/s through. In the simulation, 30 minutes of responses delayed by 1 to 201 ms on all nodes moved nothing. No 30-minute overload has run on real processes.

With 600 gateways and 24 storage nodes in the simulation, each gateway reading one shard five times a second, a healthy cluster got no probe. The leadership left a node with
100 ms of delay after 0.72 s and 12,000 probes, and the fleet then sent 8,800 probes/s. That cost depends on the node's peers and not on the cluster's size, but 120 nodes were not run.

## Constants

The disk and timeout rules had 17 constants, in `pressure.go`, `stall.go` and `peer.go`. They now have 7: one factor of 8 replaces the four timeout factors and the second
fsync percentage, and one window of 2 s replaces two decay rates and two windows. So the stall timeout is 8 times the peers' blocked time and at most 8 s, where it was 16 times and 10 s,
and a request queue is congested from 10 ms instead of 5. The gateways' evidence and the backoff add 8 constants, two of them derived. Snapshot pacing and disk space keep theirs.

## Known limits

- A hot shard that saturates its leader's link looks like a slow node. It would then move from voter to voter, at the pace of the backoff.
- A node is late only at 8 times its peers' round trip, so 100 ms of delay is not detected where that exceeds 12 ms.
- In a fleet of 64 gateways or more in which most have no traffic to the node, the eviction waits for their next poll, up to 12.5 s.

## The level of an evicted node

Two runs on 32 vCPUs with a contended host refused actions at half of the capacity, with the cause `storage`.

| Scenario | Refusals |
| --- | --- |
| `overload-lossy-node` | Up to 87% of the new actions, from 0.25 to 2.5 s after the loss began, although calls were fast again after 1 s. More followed a stall of 0.4 s, 2 s later |
| `overload-unreachable-node` | Up to 64%, for 1.75 s after the node became reachable again |

A gateway applied the highest level of all storage nodes to a new action. An evicted node gets no more requests, so its last level fades for a second at the gateway and
for another at the clients. A node that becomes reachable gets all its delayed frames at once, which looks like a burst. Both explanations are inferred from the timelines and the code; no trace named the node.

The first fix counted only nodes that lead a data shard. Review pointed out that a quorum can need a follower whose compactions fall behind, when a peer is dead or
behind too. A report now says whether it comes with such debt, and then counts whatever the node leads.

Only a unit test covers the final form. The first form refused nothing in three runs each of both scenarios, but at a ninth of the load above.
