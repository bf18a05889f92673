# Quorum reads, hot partitions and zones

## Problem

A read took three round trips in sequence: client to gateway, gateway to leader, and leader to follower. Each can cross zones. A read also had
no other server to go to, so a paused leader held it until the election, at least 200 ms. And a partition that every action reads put a frame from nearly
every request on one leader.

## The proof

The starting design follows Paxos Quorum Reads: two voters report the highest index in their logs that touches the keys, and the data must cover both.
[The architecture](../docs/architecture.md#quorum-reads) has the rules as built. These parts changed on the way.

- **A leader's data needs only the witness's term.** That is the old confirmation, moved to the gateway. Unlike the touch index it never conflicts with a
  write in flight, which matters for hot keys, and the query carries no hashes.
- **Followers wait for the leader, not the leader for its log.** A follower can apply an entry first. The starting design closed that by making every leader
  read wait for its own touch index, which costs a lookup per get and a replication round on each hot key. Limiting the commit index that the leader sends would also
  work, but would delay splits and configuration changes by a heartbeat. Instead the leader sends its applied index, and a follower serves nothing beyond it.
  Raft is unchanged, and an earlier release, which sends none, has no data served on its behalf. The price is that the followers learn of the last write up to 100 ms late, and 150 ms with [commit notices](fewer-frames.md#commit-notices).
  These three were compared by reasoning; only the last was built.
- **Exact hashes, not buckets.** With 4,096 buckets and ten writes in flight, about one batch of 25 gets in eight would collide, and then wait for the whole election.
  Two maps of 1,024 hashes have no such collisions. What they forget raises a base index for all keys, which also covers restarts and snapshots.
- **A replica does not wait for its apply.** It answers that it is behind and ends the deferral, and the gateway asks again after 0.5 ms. No handler blocks.
- **Evidence is sampled after the read.** A commit is visible in Pebble before its index is published, so only a later sample covers all that the read saw.
- **The results carry their earliest expiry,** so the gateway can compare it with the other replica's time. The first version lost that time for a Redis read from the row cache. That was found by
  reading the code, not by the simulation.

## Checks

The model keeps every answer that lacks the last committed write, so two answers need not be of one moment. It found no violation in these scopes, nor in 500,000 random walks each on 3 and 4
nodes, with and without witnesses. The walks and the first six scopes ran before the fix below. Turning off any of six rules gives a recorded counterexample.

| Scope | States |
| --- | ---: |
| write, restart, rollback | 196,717 |
| election, write | 144,539 |
| write, change | 93,847 |
| election, write, rollback | 10,602,918 |
| write, change, rollback | 7,966,723 |
| 4 nodes, write, change | 10,089,825 |
| witnesses, write, restart, rollback | 5,692,839 |

The last scope failed at first, and the fault was not in the reads: [a leader did not witness what it committed](old-disks.md#a-restart-without-a-reboot).
The model has one key, and no splits or expiry.

A gateway takes the first pair that answers, which is rarely the dangerous one. So each seeded run also reads one key from every node, on both sides of any partition, and checks every pair
and its own earlier answers as snapshots. 600 seeds passed, with 475,489 such reads. Of 17 planted bugs, the seeded runs find three, and each of the others has a
directed test. `TestReadDuringSnapshotInstallationProvesNothing` reads from a follower whose installation is held at the ingestion, and has a planted bug too.

## When to hedge

| Version | Result |
| --- | --- |
| Each node's own latency estimate decides when it is late | A slow follower raised its own estimate and stayed a witness: action p99 of 44 to 355 ms against a baseline of 20, in the simulation's slow-node tests |
| The median over the shard's replicas, and a late node returns only after a prompt probe | Those tests pass. Kept |
| The hedge asks the two followers for data | With a paused follower and deferred entries on the other, the slowest read took 12.5 ms |
| The hedge asks every replica for data | Kept |

A node that answers other frames is never late, so saturation starts few hedges. The slowest of 50 reads after a fault, in virtual time and in ms, over three runs of
`TestFailedNodeDelaysReadsByAtMostTenMilliseconds`:

| One-way delay | No fault | Leader paused | Leader killed | Follower paused |
| --- | --- | --- | --- | --- |
| 0.05 to 0.1 ms | 0.5 | 5.0 | 4.3 | 0.5 to 4.3 |
| 0.5 to 1 ms | 3.5 to 3.8 | 8.7 to 9.1 | 6.8 to 7.3 | 6.9 to 7.3 |
| The same, from a snapshot | 3.5 to 3.8 | 9.1 to 9.3 | 7.0 to 7.3 | 6.9 to 7.3 |

## The default path

`gateway.ReadConfig` selects each variant. The measurements set it from the environment, in a commit that was not kept. "Without" also turns off the hedge and the touch table.
The runs are `steady` and `service` at `--rate 12000` for 5 s, with 200 and 100 actions outstanding, on 32 vCPUs. The host withheld CPU in the first round and in the second round of `chat`, so
only the others compare.

| Thousand calls/s (server µs per call) | `chat`, 3 nodes: rounds 1, 2, 3 | `service`, 6 nodes: rounds 1, 2, 3 |
| --- | --- | --- |
| Without quorum reads | 630, 1,027, **1,061** (18.7) | 143, **305, 305** (63.4, 63.0) |
| Leader, with the hedge | | 152, **297, 304** (65.8, 64.2) |
| The same, with snapshots | 522, 905, **1,070** (18.5) | 208, **294, 298** (66.6, 65.3) |
| Leader and witness at once | 419, 931, **1,018** (19.2) | 260, **288, 290** (67.8, 67.8) |
| Both followers | 475, 813, **871** (24.4) | |

With 1 ms each way between zones, a read takes 2 ms with the leader and a witness at once, and 4 ms on the leader's path (`TestReadCrossesZonesOnceInSequence`). On one machine the same
variant costs about 4%, because a leader confirms the reads of all gateways in one message. Each wins somewhere, so at first the gateway chose by the fastest
round trip of the last 2 to 4 s, from 0.4 ms. Reading from followers by default loses everywhere: they apply late, and each needs the rows in its cache.

### Leader and witness everywhere

That comparison was wrong. A node that was late once got no first attempt for a second, and under saturation every node is late several times a second. So the variant served only a quarter to a third of its
eligible reads by pairs. These changes made it the default:

- Lateness only ranks the witnesses. A node that gets a frame anyway comes first, and all leaders are chosen before any witness, so on 3 nodes most witnesses need no frame of their own.
- A late witness is replaced by asking both followers for evidence, and a late leader keeps its read while the hedge runs. Before, either sent the read to the leader again, which would repeat a large or cold read.
- The gateway adds its own queue delay to the time after which a node is late. A saturated gateway had taken its unread responses for silent nodes.
- The leader's refusals are final, contended tenants use pairs with their reservations, and large responses past the budget are dropped, all as on the leader's path.

The figures are against the leader's path, by [slices](wake-ups.md#conditions) on 8 vCPUs.

| Load | Throughput | Latency of requests without writes | Gateway CPU per call | Storage CPU per call |
| --- | --- | --- | --- | --- |
| `chat`, saturated, 3 nodes | +20% | −39% | −4% | −15% |
| `chat`, saturated, 12 nodes | +6% | −22% | +8% | −9% |
| `chat`, 600 actions/s | | −32% | +11% | −7% |
| `chat`, 50 actions/s | | −36% | −5% | −8% |
| `service`, saturated, 4 gateways | +9% | −25% | +7% | −17% |
| `small-batch`, saturated | +15% | −33% | +15% | −27% |
| One get per request, saturated | −1% | −6% | +14% | −17% |

Two simulation tests compare a fault's latency with the baseline's, and failed once the baseline was faster. Each showed an older defect:

- `TestReadsAvoidSlowFollower`: a gateway kept the snapshot of a partition to which it had just forwarded a write, so the next read spent a round trip on a validation that failed.
- `TestFloodSparesOtherCalls`: answers with only evidence gave admission no sample of the link's delay, so a flood of a hot partition was controlled by few samples. The others' p99 was 19 to 23 ms, and is 18 to 19 ms.

Using pairs also for the other shards of a request with writes gained 5% on 12 nodes and nothing on 3, and was not kept.

Hedges that saturation starts cost about 2% of the throughput. With each storage node pinned to one CPU, there are 8 to 9 hedges per 100 requests without writes, and they cost 4 to 8%. A minimum of 8 ms instead of 4 recovered only 1%,
and keeping followers from loading whole partitions for a hedge recovered nothing. A budget for hedges was not built, because a paused leader needs one for every read.

## Hot partitions

A snapshot is one scan of the whole partition with one index, so absent keys need no entry and a validation has one hash. A version for each row was not built: a
reply has one touch index, so rows of different ages would invalidate each other.

On six nodes the snapshots cost 1 to 2% (the table above), because two validations replace one frame. So a request that sends a frame to the partition's leader anyway no longer uses them.

That rule was not measured by itself. With 18 nodes at 80 actions/s on six busy vCPUs, server CPU per call was 163, 151 and 153 µs without snapshots and 159, 143 and 150 with them, in
alternating runs. The gain that they are meant for, relief of one leader's machine in a large cluster, was not measured.

## What it all costs

The final design against "without", on saturated `service` for 4 s, in three alternating rounds. The host withheld 21 to 113 s of CPU in each pair, the least in the last round.

| Thousand calls/s (server µs per call) | Without | Final |
| --- | --- | --- |
| 6 nodes | 316 (57.0), 248 (57.2), 334 (52.0) | 268 (57.5), 254 (60.5), 336 (53.6) |
| 24 nodes | 197 (90.5), 218 (90.9), 238 (83.6) | 165 (104), 206 (93.3), 236 (88.3) |

So on one machine it costs about 3 to 6% of server CPU, and the quietest round has the same throughput. The worse rounds may be hedges that the host's stalls started; that was not
established. The next thing to try is to send a validation inside a frame that goes to that replica anyway.

## Zones

The gateway list carries zones, and half of a client's subset is local. The figures are from `cases_zone_preference_test.go`, with 6 gateways and 6 clients, over 5 s.

| Choice among the local gateways | Clients in every zone: local share; concurrency ratio | All clients in one zone |
| --- | --- | --- |
| The best of up to three | 1.00; up to 1.33 in 25 runs | 0.35 to 0.46; up to 1.19 |
| The best of at most half of them (kept) | 1.00; 1.01 to 1.05 in 40 runs | About 0.4; 1.04 to 1.22 |

With two local gateways, all clients compared both by the same delayed report and moved together. A fixed cost for other zones in the score was not built: the noise of
outstanding calls exceeds any cost that would still let a zone spill.

## The rules in full

| When | The gateway asks | The proof |
| --- | --- | --- |
| The request has no write | The leader for the data, and a follower for its term. It prefers a follower that gets a frame anyway, and asks both if that one is late | The follower has seen no higher term. This saves the round trip from the leader to the follower |
| The leader has been silent for its usual latency, and at least 4 ms, and no write of the request is unfinished. A busy cluster adds four times its longest recent stall, up to 50 ms, because the followers' caches are cold | Both followers for the data | The data includes the touch index of two replicas, so no leader is needed |
| The shard is in a [long outage](../docs/health.md#a-shard-without-a-reachable-leader), and the request has only reads for it | Every reachable replica for the data | The same |
| The request reads a hot partition, and has nothing else for that partition's leader | Any two replicas, only for their touch index | The gateway's snapshot includes both |

A replica's **touch index** is the highest index in its log, applied or not, of an entry that may change the requested keys. Every committed
entry is in the log of one of any two voters, so data that includes both touch indexes includes every acknowledged write. Each replica keeps the
hashes of its last 500 to 1,000 writes. These rules complete the proof:

- A replica gives evidence only if it has reached its [floor](../docs/architecture.md#restarts), is a voter of a configuration that is not joint and has at most three voters,
  and follows entry version 2. Both replicas and the data must have the same configuration.
- A configuration change, a split, a fragment, a drop and a restore step touch every key. So does every entry whose keys the replica has forgotten,
  which includes its whole log after a restart or a snapshot.
- A follower can apply an entry before its leader does, and the leader's path would then return an older value. So the leader sends its applied
  index with every append and heartbeat, and a follower serves nothing beyond it. A follower that has deferred the entries applies them when it is asked.
- The evidence has the later of the voters' clocks and the highest time in the replica's log. A row that has expired by either replica's time goes to the leader.

Lookups, the fetches of Redis scripts and the Redis reads that validate an order always go to the leader.

Reads of declared prefixes go to the [gateway cache](../docs/gateway-cache.md) instead. **A hot partition** outside those has about a tenth of a gateway's calls or more, such as flags that every action reads. The gateway keeps a snapshot of up to
8 such partitions, each of at most 1,024 rows and 128 KiB, and answers gets from it. Each request still validates the snapshot, but that costs a replica
only a lookup in memory, and the three replicas share it. After a write the gateway loads the partition again. It backs off, up to 8 s, from a partition that
changes too often, and drops its snapshots after 10 s with little traffic. Among the replicas it prefers those that shed no load, and then the one in its own zone.

## The proofs and their invariants

One proof uses a replica's **touch index**: the highest index in its log, applied or not, of an entry that may change the requested keys. Every committed
entry is in the log of one of any two voters, so data that includes both touch indexes includes every acknowledged write.

| When | The gateway asks | The proof |
| --- | --- | --- |
| The request has no write | The leader for the data, and a follower for its term | The follower has seen no higher term |
| The leader is late or [unreachable](../docs/health.md#a-shard-without-a-reachable-leader) | The other replicas for the data | The data includes two touch indexes |
| The partition gets about a tenth of the gateway's calls or more | Any two replicas for their touch indexes | The gateway's snapshot of the partition includes both |

A gateway keeps up to 8 such snapshots, each of at most 1,024 rows and 128 KiB. The proof depends on these invariants:

- Both replicas are voters of the same configuration, which is not joint and has at most three voters. Both have reached their [floor](../docs/architecture.md#restarts).
- An entry whose keys the replica does not know, such as a split or an entry from before a restart, touches every key.
- A follower serves nothing that its leader has not applied, because a later read at the leader could return an older value.
- A row that has expired by either replica's time is read at the leader.
