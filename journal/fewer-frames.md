# Fewer frames for every action

## Problem

A frame costs more than the calls in it. A census of beb1449a on 3 storage nodes found 132 frames on the data path of a `chat` action, and 267 for `service`.
Four kinds needed no declaration by the application to go:

| Kind | Frames per action | Result |
| --- | --- | --- |
| Raft heartbeats that only announce a commit, and their responses | 7 to 8 on 3 nodes, about 14 on 48 | Removed |
| Requests of `service` beyond its 12 stages | 23 requests of about 7 frames each | 9 or 10 remain |
| The clock probe before a write with a TTL | 5 | Kept |
| Probes, pings and TCP acknowledgements | Not on the data path | Fewer, later |

## Measurements

`kvbench run steady` on 3 storage nodes and 4 gateways, with 300 users and data on tmpfs, for 8 s at 20 actions/s (`service`: 15). The variants of a round ran side by side on 4 CPUs
of an overloaded machine, with the same seed. Each cell has three rounds. The baseline is commit a30f973a, which has shard keys and no gateway cache. No run had a wrong answer.

| Workload | Variant | Frames per action | SDK requests | Action p50, ms |
| --- | --- | --- | --- | --- |
| `chat` | Baseline | 129, 129, 129 | 12 | 14.1, 14.4, 14.4 |
| | Commit notices | 123, 120, 121 | 12 | 12.9, 13.9, 14.2 |
| `chat-declared` | Baseline | 107, 106, 105 | 12 | 12.4, 13.3, 13.4 |
| | Commit notices | 104, 103, 101 | 12 | 11.5, 12.6, 13.9 |
| `service` | Baseline | 189, 226, 265 | 23, 29, 36 | 21.1, 16.6, 13.0 |
| | Commit notices | 175, 209, 246 | 22, 28, 34 | 24.2, 15.7, 13.0 |
| | Rejoining | 168, 177, 182 | 20, 21, 22 | 20.1, 15.0, 12.4 |
| | Both | 163, 165, 175 | 20, 21, 22 | 22.4, 15.5, 13.5 |
| `service-declared` | Baseline | 217, 176, 223 | 32, 25, 33 | 14.9, 17.0, 13.4 |
| | Commit notices | 214, 162, 229 | 32, 24, 35 | 14.2, 17.8, 14.1 |
| | Rejoining | 153, 143, 154 | 21, 20, 22 | 14.7, 14.4, 14.2 |
| | Both | 146, 140, 152 | 21, 20, 22 | 14.5, 15.4, 14.8 |

The baseline of `service` varies because the SDK already held calls whenever the machine's load made frames queue. The quieter the round, the more frames it sent.
The latencies differ by less than their noise. One pair of `chat` runs on 12 nodes, at 40 actions/s, had 213 frames without the notices and 202 with them.

## Commit notices

A follower learns of a commit from the next append. If none came within 100 ms, the leader sent Raft's heartbeat to both followers, and each answered.

| Option | Verdict |
| --- | --- |
| Wait for the next append, or for the idle heartbeat after 2 s | Rejected. A follower serves no read of a key until it knows that the leader has applied its last write |
| Add the heartbeat to the next batch for that node, or send it at a deadline | Not built. In a large cluster, two nodes rarely have another batch in time |
| Put a notice in the heartbeat between the two nodes, which leaves every 50 ms anyway | Chosen. It needs no frame in a cluster of any size, and followers learn up to 50 ms later |

The follower steps a notice as a Raft heartbeat and drops the response. The leader still sends Raft's heartbeat if a follower is behind, if it runs beb1449a, or if the node heartbeat has 24 notices already.
That limit keeps the failure detector's message in one packet. Node heartbeats have their own connection, so other messages can overtake a notice. A follower therefore ignores one that is not from its current
leader and term. Otherwise it could follow a leader that has stepped down, and refuse its vote.

Two things failed at first:

- Simulation seeds 13 and 66 never found a common checksum. The harness repeats the command until all voters report the same index, and each notice arrived after the next command.
  A checksum is the one command whose sender waits for the followers, so its commit is now announced at once.
- The notices did not postpone the idle heartbeat, which shifted the leader's ticks, and three directed tests elected another leader. When both followers return at once, their campaigns
  after 50 ms race with the leader's next heartbeat. The notices now replace the heartbeat at the same tick. The race remains, and costs one election.

Seed 57 took up to 20 s to recover, which looked like a regression. It is slow in 5 of 12 runs with the notices, and in 4 of 12 without them.

## Rejoining after a write

In `service`, 30 goroutines make about 10 calls each. One that writes falls behind, and sent each of its remaining reads alone unless the cluster was busy.
[An earlier experiment](single-calls.md#waves) held every call for the action's unanswered frame, and was rejected for its latency. These variants ran on `service-declared`, and held for at most 1 ms:

| Which calls wait on an idle cluster | SDK requests | Frames | Action p50, ms |
| --- | --- | --- | --- |
| None | 40, 36, 29 | 262, 244, 199 | 9.7, 10.1, 14.4 |
| Every read | 19, 20, 20 | 138, 145, 141 | 10.6, 10.8, 17.7 |
| Reads that are fewer than those of the last frame | 20, 20, 21 | 143, 143, 147 | 10.4, 9.6, 17.8 |
| The same, until any frame is answered | 21, 21, 20 | 150, 146, 142 | 10.6, 9.3, 17.0 |

Holding writes too saved nothing. Each of these variants would also hold a call that has only just missed its own stage's frame, and so double that stage's latency.
The chosen rule holds reads only if the action has had a response since its unanswered reads left, and if they are fewer than those reads. A stage that starts after all earlier calls
have returned never meets the first condition. The wait is at most the mean latency of a read, so it scales with the route. It costs one or two requests more than the variants above.
`chat` as single calls sent 20.6 and 25.7 requests before, and 24.5 and 24.9 after, which is within that workload's noise.

## The clock probe

A pause can stop all of a leader's clocks, so only another machine's reading from after the request's arrival shows that a TTL does not start in the past. The probe is one request and one response,
shared by all of a node's shards and by the confirmations of reads. No cheaper design keeps the guarantee, and none was built:

| Option | Why not |
| --- | --- |
| Skip the probe if the gateway's clock is not ahead of the leader's | A gateway on the paused machine, or one with a slow clock, would confirm the wrong time. Today no guarantee on TTLs depends on a gateway's clock |
| Take the reading from the acknowledgement of the append | The entry can commit by then. A second entry could extend the TTL, but not before a reader or a failover has seen the short one |
| Let a follower refuse an entry whose time is behind its clock | A leader cannot withdraw an entry within its term |
| Start every TTL later by a margin | A pause has no bound |

## Probes and acknowledgements

These were first left as they are, because they were 0 to 4 frames per action with few, busy clients. On 24 storage machines with 2,000 clients they were not small. At 1,340 actions a second, gateways
handled 12 frames of probes per action and 875 TLS handshakes a second. Storage nodes handled 15,000 frames of probes a second at any load.

The next table has TCP segments per `chat-declared` action, from a capture on loopback: 6 storage nodes, 24 gateways, 200 clients and 130 actions a second. Each column is one run, and includes the change before it.

| Segments | Before | Delayed acknowledgements | Fewer probes and connections |
| --- | --- | --- | --- |
| Probes of gateways, with their answers and acknowledgements | 13.2 | 13.2 | 6.1 |
| Acknowledgements of responses | 17.2 | 17.4 | 14.4 |
| Opening and closing connections | 3.2 | 3.4 | About 1.7 |
| All pure acknowledgements | 38.0 | 35.2 | 29.3 |
| All | 145.3 | 142.3 | 130.7 |

**A client with few frames** had one gateway in its subset for each frame a second, and probed all of them during each action. It now has one for every 3 frames a second, and stops probing at three fresh reports.
An action's frames then go to about three gateways, so more responses are acknowledged by the next request. Each frame still goes to the best of three. The tests of bursts, paused zones and a throttled gateway
gave concurrency ratios of 1.15 and 1.16, as before.

**Probes of storage nodes** grew with the fleet. Every gateway probed each suspect and two of its peers every 50 ms, and on machines with uneven steal time there is always a suspect. With 600 gateways it would have got 12,000 probes a second,
which alone makes such a node slow. A longer interval would have delayed the eviction in proportion, so a sample of 15 gateways now judges the nodes. A sample for each node was rejected: when every node looks slow now and then, it sends as many probes
as before. The other gateways still probe a node that leaves a request waiting for 100 ms, to learn of a broken link. At first they did so on every tick and for every such node, which in an overload
would have doubled their frames. Now it is one outlier per tick. While the storage nodes run beb1449a and the gateways do not, a fleet of 30 or more gateways cannot evict a node.

**Raft's one-way connections** got a TCP acknowledgement for nearly every message. Turning `TCP_QUICKACK` off after each read had [gained no CPU time](wake-ups.md#what-did-not-work) on loopback. Before each read, it cuts
those acknowledgements from 9.7 to 6.5 per action at the target's rate per connection. Linux acknowledges every second small segment whatever the option, so half is the limit. One connection for both
directions could save about 3 more, but would change how a one-way partition is detected, and was not tried.

An acknowledgement of a gateway's response cannot be saved in a large fleet: a connection has 2 or 3 requests a second, and TCP retransmits after 200 ms.
