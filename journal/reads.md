# Linearizable reads

## Problem

95% of the calls are reads, and no clock may decide whether one is current. The library's ReadIndex steps a message
through each shard's `RawNode`, broadcasts a heartbeat per shard and waits for the apply loop. A frame that touches 16
shards would wake 16 replicas on three nodes.

## Options

| Option | Why not, or why |
| --- | --- |
| Leader leases | Depends on clocks. Ruled out by the promises. |
| Library ReadIndex with coalesced heartbeats | Three replica wake-ups per shard and frame, and v3.7.0 has known stale reads around removed leaders. Not built. |
| Own confirmation of terms, per node pair | Chosen. |

## Design

Only leaders acknowledge writes, and only after applying them. So once a leader has applied an entry of its own term, its
applied state holds every acknowledged write, and there is no read index to wait for. What remains is to show that no
higher term existed when the read arrived. The leader sends each peer a list of (shard, term); the peer answers from one
atomic per replica, on its network goroutine. The Pebble read runs while that message is in flight.

[Quorum reads](quorum-reads.md) were added later, for a late leader and for distant zones.

## Traps found while designing it

- Reading after the confirmation is not enough. A leader can be confirmed, lose its leadership, apply the successor's
  entries as a follower and then read. It would return a value that the successor has not applied yet, and the next read
  from the successor would go backwards. The leadership is therefore checked again after the read, and it is withdrawn
  before any entry is applied as a follower.
- A replica must publish a term before its vote in that term leaves the node, and must confirm nothing before it knows its
  floor, because its disk may have forgotten a vote.
- A read may join only a round that has not been sent.

## Making the request path cheaper

At saturation a `chat` action cost about 8.5 ms of CPU against a budget of 4.8, and a third of all samples were in the kernel:
sends 8.5%, receives 3.5%, futexes 4%, `epoll` 2% and the sleeps of the runtime's monitor thread (`sysmon`) 2.6%. The storage
nodes' counters gave 29 frames, 3.1 confirmation rounds and 5.7 proposals per action.

### Method

`steady` with 100 actions outstanding, 3 storage nodes and 4 gateways on 12 vCPUs, for 7 s. Other work shared the machine, with a
load average from 35 to 640, and alternating runs of one build differed by 16 to 50% on `chat`. So most comparisons run both
clusters at the same time on the same cores. The figure is the variant's CPU per call over the baseline's, servers and client
together. A build against itself gave 1.005 and 1.014, but repeats of one variant differ by up to 7 points, so a single
figure means little. Low load is 77 actions/s.

Commit 6f8299a has every variant behind an environment variable, and d11a8c2 removes them.

| Variant | `chat` | `flat` | Low load: CPU; action p50 | Verdict |
| --- | --- | --- | --- | --- |
| Raw system calls in the writer goroutine | 0.97, 0.97, 0.97, 0.95, 0.95 | See below | 0.98, 0.99, 0.98; −4%, −1%, 0% | Kept |
| Writer goroutine for every frame within 1 ms of the last, instead of 20 µs | 0.98, 1.01 | 1.00, 1.00 | With raw calls: 1.03; +4% | No gain |
| The same, and the writer first sleeps 200 µs | 1.06 | | | Worse |
| Every request runs on the connection's reader (upper bound) | 1.00, 0.98, 0.98 | 1.00, 1.00 | 0.96; −2% | Too little |
| Pooled operations, results, tasks and response payloads | 1.01, 1.02, 1.00 | 0.99 | | No gain |
| No term confirmations (unsafe upper bound) | 0.89, 0.96 | 0.99 | | Not built |
| A request's gets all go to one replica, unvalidated (unsafe upper bound) | 1.00, 0.98 | | | Not built |
| `SCHED_BATCH` for the servers | 0.97, 1.00 | 0.99 | 0.99; 0% | Too little |
| Timer slack of 500 µs for the servers | 0.98, 0.97 | | 0.93, 0.95; +1%, +3% | Too little |

Combinations on `chat`: raw calls with the 1 ms rule gave 0.96, 0.96 and 0.97, no better than raw calls alone. Adding run to
completion and pooling gave 1.01 and 0.97, and adding both unsafe variants to that gave 1.12 in one pair. Applied to the generator
too, `SCHED_BATCH` gave 0.91 and 0.98, the slack 0.95 and 0.97, and both 0.93 and 0.94.

The `flat` column omits five pairs (0.65 to 0.91) whose baseline ran in a slow mode, at 24 to 29 µs per call instead of 16 to 23.
Both the old and the new build showed that mode, also when running alone, and the client was as much slower as the servers. [cpu-cost.md](cpu-cost.md#the-slow-mode-of-flat)
reproduces such a mode with load shedding.

### What each one showed

- **Raw system calls.** An inline write was already raw, but the writer goroutine called `net.Conn.Write`. An ordinary system call
  wakes `sysmon`, which then polls every 20 µs. That thread took 10.2, 10.6 and 10.6% of the gateways' CPU time on `chat` before,
  and 0.6, 0.7 and 0.8% after; on `flat`, 5.7 to 7.0% and 0.5 to 0.7%. A Go profile does not attribute this; `perf` and the
  thread's `schedstat` do. In alternating runs `chat` served 1,262, 1,171 and 1,109 actions/s before, and 1,416, 1,360 and 1,226
  after, which is more than the thread explains. `flat` served 836, 1,502 and 1,573 before and 981, 722 and 1,505 after, which
  shows only the two modes.
- **Coalescing.** At 1,000 actions/s a gateway sends one storage node a frame every 400 µs, so there is rarely a second frame to
  join without waiting. A sleep adds a timer wake-up to each write that it delays.
- **Run to completion.** A safe version would serve only cache hits on the reader, since a disk read or a scan would block the
  connection, and would need another queue delay signal for admission. It would gain less than the bound of 2%.
- **Pooling** halved the bytes allocated in `BenchmarkForwardGets`, from 104 to 52 KB per frame, and left its time unchanged.
  Allocation is 9% of the profiles, so this was a wrong guess. The likely reason is that a pooled slice has left the CPU's cache
  too by the time that it is reused. Forwarding without decoding was not built: the gateway's whole codec is about 3% of an
  action, and it would still have to scan each operation for its partition key and each result for its code.
- **Confirmations.** At saturation there is already only one round for nine frames. Piggybacking them on the gateway's frames would
  recover only part of the bound, and only in a cluster so small that a request reaches a follower anyway.
- **Follower reads.** Sending all gets to the leader of the request's dominant partition, which then asked both peers, cut the
  frames from 29 to 18 per action and raised the rounds from 3.1 to 5.4. CPU per call fell by 0 to 2%, although actions/s rose by
  8% in both pairs. Each node also has to cache every shared key. A correct version adds a write index per bucket and a second trip
  after a recent write, and with 120 nodes the chosen node rarely has a replica of the other shards. `flat` has no dominant partition.
  A gateway cache that is validated on every read was not built: it saves the gets of shared keys, about 1% of an action, but
  still sends a frame to each leader. Letting reads ignore a paused leader would be a gain in latency, and was not measured.
- **Timer slack.** On a storage node `fdatasync` keeps `sysmon` polling. A slack of 250 µs cut its share from 12 to 7% at low load
  (one run, together with the raw calls), and left it at about 3% at saturation.

No variant on this path gains more than a few percent. Applying, flushing and compacting writes remain the largest cost.
