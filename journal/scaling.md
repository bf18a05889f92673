# Scaling to a fleet

The target is 600 gateways, 120 storage nodes and 10,000 clients. Nothing above 48 gateways had run. `docs/scaling.md` has the
current figures. Runs on "the shared machine" had 20 cores, often with other work on them, so they are diagnoses.

## Generators that never communicate

The online checker needs every write of a key to pass through one process, and a history check needs one clock.

| Option | Verdict |
| --- | --- |
| A coordinator that hands out work and collects samples | Rejected: a server to secure, and one more process that a partition cuts off |
| Disjoint keys in each generator | Simple, but 280 private copies of the shared keys remove the skew. The hottest key turned out to be the first limit at 120 nodes, and this would have hidden it |
| Own users, plus shared keys that are written once | Chosen. A shared value is a function of its key and the seed, so every generator can check it, and a repeated preload write is harmless |
| Record every call for the history | 2M calls/s do not fit into a file that can be collected |
| One history client per generator, in groups of four that change with time | Chosen. 320 s with 4 gateways take 78 KB per generator |

Later the shared keys had to be written too, or the gateway cache would have gone untested. Their versions order the writes, so no search is needed: an answer is stale exactly if one with a higher version ended before it began.
A generator keeps each put, and for each version that it read the last start and the first end. The whole drill would have about 40 million of those, so all generators keep the same sample of 800,000 versions, by a hash.
A gateway that dropped 2% of its invalidations caused 93 wrong answers in 9 s.

Each operation is widened by the clock error at both ends. That can only add valid orders, and every rule that compares two
times becomes more lenient, so it causes no false violation. It hides staleness below 100 ms. Generators on two separate
clusters fail the check although each one's own history is valid.

The first run on machines reported 77,000 lost shared keys. Each machine had computed `--start` from its own clock, one
rounded to another multiple of 10 s, and so used another key prefix. `merge` refused the files and named the cause.

## The control plane fed its own overload

600 gateways and 120 storage nodes first started in 28 s on the shared machine, and "idle" gateways used 8.4 cores and up to
176 MiB. With other work on the cores the cluster never started: after 3 minutes 3,993 of 4,096 shards had no leader, and
leaders had stepped down 36,000 times.

A starved node takes a late fsync for a stalled disk and steps down. Each loss and each gain of a leadership answered 600
long polls, each gateway then copied a 176 KB routing table, and that starved more nodes. Separately, each joining gateway sent
the whole gateway list to all others, which is cubic in bytes.

| Change | Effect by construction |
| --- | --- |
| A lost leadership wakes no gateway; they never used it | Half of the announcements |
| From 64 gateways on, a node sends 150 replies a second after a burst of 4,800 | Bounds the feedback |
| A gateway merges the announcements of 10 ms into one copy of the table | At most 100 copies a second |
| A gateway takes a changed list at most every 4 ms per listed gateway; large lists are rebuilt every 250 ms | Linear in bytes |
| A local cluster starts gateways 50 at a time | Elections come first |

They were measured only together: the start takes 14 s and the idle gateways use 2.0 cores. With only the first two and the
paced list, a start on busy cores still failed. It is not cured for a machine that is too small: on 8 cores, or on 20 that other work
fills, the 720 processes do not converge, because their heartbeats alone need about 8 cores. The step-down on a late fsync
remains the trigger. A preload of 2.5 million keys into 120 nodes on one disk, with 10,000 clients connecting, caused 10,000 step-downs
and did not finish in 90 s.

On a memory file system and with a tenth of the keys no disk stalled, but the 10,000 clients' connections and the preload still saturated
20 cores. Then 50 to 180 elections a second kept the nodes at their announcement limit, 18,000 replies a second, and the gateways used 12 cores
with no load. A profile of the earlier run had shown table copies and their garbage as half of a gateway's time. The merge interval therefore now grows to 330 ms while
announcements keep coming. Its gain is not measured: other work filled the cores during both later attempts. A routing table in chunks, of which a change copies one, would remove the cost itself.

## Idle cost

30 storage nodes and 300 gateways on an otherwise idle 8-core machine, two alternating runs:

| Heartbeat timers | Storage cores | Gateway cores |
| --- | --- | --- |
| One ticker per peer | 1.44, 1.29 | 0.19, 0.18 |
| Aligned within a node | 1.29, 1.23 | 0.21, 0.20 |
| Aligned on the wall clock (chosen) | 1.08, 1.17 | 0.22, 0.24 |

The cost is wake-ups, so it depends on the machine: before any of these changes the 32-core machine showed 2.25 and 0.31 cores.

A gateway kept the garbage collector's headroom from its start-up, because an idle process does not reach its next collection:
59 MiB on average with 120 storage nodes. Collecting and releasing memory after 5 quiet seconds gives 33 MiB. 21 MiB of that is
the executable's pages, which all processes on a machine share. Unmapping the pages that only start-up touched would pass the
30 MiB mark and free nothing, so it was not done. A gateway executable without the storage engine would help for real.

## Capacity from 3 to 120 storage nodes

The machines had one core and a user-space tunnel. A storage process saturated its machine at 0.3 cores; packets took the rest.
So these runs measure packets per action, which is what grows with the cluster.

- Wrong guess: the hottest key would be the limit from about 20 nodes on, since at 48 its leader gets three times the mean number of
  frames. At 48 nodes Zipf and uniform keys gave the same curve. Only at 120 did they part: at 17 actions/s per node the goodput was
  2.0 with Zipf and 12.2 with uniform keys.
- The loss between 3 and 12 nodes is fan-out. At 10 actions/s per node an action needs 21 confirmation rounds with 3 nodes and 27 with 12, and
  at low load 29 and 50. A node has 8 peers instead of 2, so it also sends four times the heartbeats and batches Raft messages less.
- Failed: on this network nearly every confirmation takes longer than the 4 ms after which a read also asks the other voter. Waiting for
  the fastest peer's peak round trip instead (added in b115371, removed by "restore the fixed wait") cut the rounds per action from 20 to 17 on
  6 nodes at 17 actions/s per node, but raised the median from 453 to 541 ms. The second voter is often the less busy one.
- Not tried: reads of hot keys at followers, which would divide that leader's load by about three; and omitting heartbeats while
  confirmations flow, which by count is a quarter of a node's packets at its capacity.

## The drills

The first drill destroyed a node in one zone and cut off another zone 60 s later. Every action failed until the partition healed:
a silent node is replaced only after minutes, so half of the shards had one reachable replica. That is the stated limit of three
replicas. The drill now loses the node in the zone that it later cuts off.

At 120 nodes the burst's goodput was only 150 of 480 actions/s, and four spikes of refusals came with no fault at that moment. A guess is the hottest
key's leader, since the busiest machines were at 90% CPU; it was not confirmed. Within seconds of the configuration push the metadata leader changed and the
controller moved 137 leaderships. The controller sends the whole cluster state to every node at once, which may have delayed its heartbeats.

## Why the fleet did not recover

That drill's logs showed leader transfers in every 10 s after the push, and a baseline p99 that alternated between seconds.

**The controller shares a machine with client traffic**, and a third of the actions touch any given node. Each round decoded 12,000 replica reports and the
whole cluster state, and then planned for 22 to 37 ms, with 100 ms between rounds while anything moved. A configuration sent 120 copies of the whole state, and the
peers pushed it to each other again. Reports now omit unchanged replicas, states travel as deltas, and rounds are spaced by their planning time.
This cause is inferred from the code and the logs. The later runs had 2-core storage nodes, on which the old build also survived a push at 480 actions/s (p99 313 ms against 287 ms, the
former from 11 of 20 generators), so the gain of these changes by themselves is not measured.

On those machines the push and the loss of a node caused no spike, and the burst failed in other ways:

| Build | 120 storage nodes | Result |
| --- | --- | --- |
| Queue delay only | 40 gateways, rising load | Goodput 1,324 at 1,320 actions/s, 188 at 2,400 and 6 at 3,360. The queue was in the tunnels, so the servers saw none |
| Plus the shortest round trip to the next hop | 40 gateways, 20 generators, burst of 2,400 | Goodput 579, 28,000 timeouts. 2 to 5% of the actions failed for 35 s afterwards |
| The median instead, and a budget for all hedges | The same | Stopped: at 120 actions/s the generators' own tunnels were saturated |
| The same | 20 gateways, 40 generators, burst of 1,200 | Goodput 191, 7,657 timeouts. Recovery 6 s, and 0, 0 and 2.9 s after the push, the node and the zone |
| Plus a level common to all tenants | 48 nodes, 16 gateways, rising load | Goodput 515 to 606 from 720 to 1,920 actions/s, no timeout |

- **400 tenants defeated shedding.** A tenant's level depends on its usage in the last 250 ms. A gateway sees each tenant once or twice a second, so the usage was
  nearly 0 whenever a new action arrived, and mostly actions under way were refused. Every burst scenario on one machine has 4 tenants. In the admission model with 1,000 tenants at
  3 times the capacity, goodput is 0.75 without the common level and 0.91 with it; with the queue in the network, 0.04 and 0.96.
- Wrong guess: that the shortest round trip was the wrong statistic. The median may be better, but the tenants hid the difference, and the two were not compared afterwards.
- The common level applies only while no tenant dominates. Measured by admitted usage, a bursting tenant took 150 ms to dominate, and 1.8% of the quiet tenants'
  actions were refused. Counting refused requests, and an action's first request 8 times, brought that to 0.
- **Hedges fed a slow client link.** Behind it every gateway looks stalled, and hedges away from a stalled gateway had no budget. In virtual time 200 calls on a slow link caused 197
  hedges, and now under 30.
- Not built: shedding in the SDK for its own link.

## A gateway that outlived its cluster

Five clusters were started on the addresses of an earlier one, and two of its gateways were left running. All five reported wrong answers. The old gateways had announced themselves to the
new nodes, clients discovered them, and they sent each request to whichever cluster their old shard map pointed at. Requests and announcements now carry the cluster ID.

## Stalls under load

An fsync counted as stalled after 1 s of wall time. Now blocked time is counted in the node's own ticks, and the timeout grows with its scheduling delay and its peers' blocked time.
Admission's overload flag was rejected as the signal, because a stalled disk can raise it. In the simulation, 3 s fsyncs on all nodes cause no stall, and 2,000 new seeds passed.
On real processes it is unconfirmed: with 10,000 clients on 8 cores and a memory file system neither build reported a stall, and the new one still saw 42 changes of a peer's state against 4.

## Packets per action, on 2-core nodes

Capacity kept from 3 to 120 nodes was 33% (14% on one core). A build with a fifth of the heartbeats, and 60 ms before a read asks the second voter, ran beside the normal one on 48 other nodes.
At 8 actions/s per node it sent 13% fewer TCP segments and used 6% less CPU per call; its highest goodput was 645 against 606 actions/s. That is not worth a failover of 1 s, so it was not kept.

The hottest key was not the limit on these machines: the busiest node served twice the mean number of calls, and the gateways saturated first. Reads at followers were not built. A leader
answers from its applied state, which may lag a follower's, so its own reads would have to wait for the commit index.

## 870 machines

The first start failed: the command reached the machines seconds apart, and `init` found a node of the previous cluster. The second start is the run under "The whole fleet" below.

The history check failed in 3 of 3,513 shared partitions. One has a read that ended 101 ms before the write of its value began, which no store can cause, and 134 reads end before their
write begins by some amount. All three disappear when the same files are merged with a clock error of 100 ms. The second involves the same generator, 114 ms apart from another. The third is a scan 102 ms after a range delete; other operations show its two generators about 60 ms behind and 45 ms ahead, but at other times, so that is no proof. Generators should measure their
clock offsets instead of assuming a bound.

## Measured clocks

| Option | Verdict |
| --- | --- |
| Infer the offsets from the history: a read of a value ends after its write begins | Rejected: it uses the store to check the store, and a stale read would pass as skew |
| One generator serves the time | Rejected: a new port to secure |
| The `Date` header of the admin endpoint | Rejected: whole seconds of a wall clock that may step |
| A gateway's answer to a probe carries its monotonic clock (chosen) | The channel and its credentials exist, and a probe does not wait for storage |

Each round trip is an interval for the offset, as in NTP, but the midpoint is never used. The only assumption is a rate difference of at most 0.1%, and
intervals that contradict it disqualify the reference. Several references are sampled because a drill cuts some off. The first version of the test
failed with false violations: it ran a recorder before its own time 0, and the recorder clamps negative times.

The files of the 870-machine run have no such samples, so its third violation stays unexplained.

## The ratio of 5.1 after a zone returned

Wrong guess: that the healed gateways were overloaded, or that the measure began during the cut. Per gateway and per generator, the files show two other things.

- **The healed gateways were nearly unused**: 0.9 outstanding calls against 4.0, 40 s after the heal. They had left the list, and so every subset. Only rotation
  brought them back, one member per action of an idle client. That alone gives a ratio of 1.35 before any noise.
- **The peaks were single actions.** About 15 gateways of a zone that was never cut had windows of 10 to 22. Each came from one generator, always at two of those
  gateways at once, and coincided with one action of 1.5 to 4.5 s. So a frame and its only hedge had both gone to gateways that answered probes but not the frame.
  The durations fit one or two dial timeouts of 2 s, as if those gateways could not reach a storage node after the heal. Their logs were not collected, so that is an inference.

A simulation with 36 gateways, 200 idle clients and such broken links showed the same symptoms, in two and three runs:

| Build | Ratio | The healed zone's share | Slowest read |
| --- | --- | --- | --- |
| Before | 8.8, 12.7 | 0.02 | 4.1 s, and a timeout |
| A changed list resamples the subset; a gateway refuses at once if only it cannot reach the leader | 1.5, 2.1, 2.3 | 0.40 to 0.44 | 0.3 s |

Those windows had 66 frames per gateway, a third of the defined minimum. The committed test has 180, and gave 1.3 to 1.7 in 220 runs. Before a last change
one run in about 30 still had a read of 2.6 s; a new leadership makes the gateway dial again, which is the likely cause. A frame is now hedged a second time after 500 ms.

Evicting the oldest member for a returning gateway was rejected on paper: gateways that return early would never be evicted by later ones, and get 1.2 times their share.
Refusing as soon as a replica names an unreachable leader was rejected too, because a restarted node can win an election before the gateway has redialed.

## 10,000 clients on one machine

| Cause | Change | Effect by itself |
| --- | --- | --- |
| Each leader change copied the routing table | Chunks of at most 64 routes. The merge interval is gone | Under 10 KiB per change at 4,096 shards, from 176 KB, and no delay |
| Every client dialed 20 gateways | One member per frame per second, at least 5 | 5 or 6 connections per idle client. The model's figures are in `balancing.md` |
| Step-downs under starvation | None beyond the stall timeout that grows with load | See below |
| The preload | None. It is closed-loop with 4 batches per generator and backs off to 1 s | |

Half the fleet (60 storage nodes, 200 gateways, 4,000 clients) was given 1 million keys to load in 50 s, on 6 cores that other work shared. It did not finish: the CPUs limited it to about 18,000 keys/s, with no stall, no
handover and about one false suspicion of a peer per second. A longer memory of starvation would remove those, but it would also slow the failover after a pause, so it was not changed.

On all 32 cores the whole fleet then connected and preloaded in 5.6 s, with no election. The earlier attempts had 20 cores and other work on them, so that run does not show which change was needed.
The smaller subset has a cost at very low rates, because an action's frames go to fewer gateways: in the model at 600 gateways and 480 actions/s, the worst 5 s window's ratio is 2.8 against 2.4.
Those windows are far below 200 frames per gateway. The 870 machines measured 1.4 to 1.6 over 15 s, so the margin to 2 at that rate may now be thinner; it was not measured.

**A gateway's resident set** was 23 MiB of executable and 8 MiB of its own. One call, cobra's `SetVersionTemplate`, linked `text/template`. Its lookup of methods by name
makes the linker keep every exported method of every package. Without it the executable's code and constants shrank from 32.0 to 26.3 MB, and its resident pages from 23.1 to 20.3 MB.
With 120 storage nodes a gateway fell from 36 to 28 MiB, and has 33 with TLS. Each storage connection still holds two goroutines, with about 12 KB of stack each.

## The drill on 150 machines

The ratio after the zone returned was 1.28, with broken links added on purpose, and no action failed. Returning gateways now get their clients within seconds, and that has a price: by count about 7,000 handshakes at
once. The generators' lag rose to 180 ms and p99 to 3.5 s for 5 s. Spreading the resampling over a few seconds per client was not tried.

A first merge lacked one generator's file, which was written seconds after the others, and reported 75 violations: reads of that generator's writes. A missing history now makes the check undecided.

## Nagle's algorithm between gateways and storage

At 48 nodes a gateway sends about 30 frames a second to each, so nothing waits to be batched. Nagle's algorithm holds a frame only while an earlier one is unacknowledged, so it batches more as
the network's queue grows. The experiment was one `SetNoDelay(false)` on the connections that a gateway dials, alternating with the normal build on the same machines.

| Storage nodes, gateways | Capacity | With Nagle | Highest goodput | With Nagle |
| --- | --- | --- | --- | --- |
| 3, 1 | 93, 93 | 120, 150 or more | 116, 110 | 146, 147 |
| 48, 16 | 384 | 384 | 517 | 522 |
| 3, 3 | 320, 280 | 320, 350 or more | 339, 286 | 407, 358 |
| 48, 48 | 1,152, 798 | 912, 1,008 | 1,152, 1,170 | 1,630, 1,467 |

It raises the goodput under overload by 20 to 40% in three of the four shapes, but not the capacity at 48 nodes, so the share kept does not improve. It was not adopted as it is: a frame can wait for a delayed
acknowledgement, and the median at low load was higher in several runs. Enabling it only while admission sees a network queue is the next thing to try.

The share kept fell from 33% to 26% because the small cluster became faster. With 3 nodes, batching cuts the confirmation rounds per action from 27 to 4 as load rises; with 48, from 51 only to 32.
On a network whose cost is per packet, 70% needs fewer nodes per stage, which means serving shared keys without asking their leaders. That conflicts with linearizable reads without clocks.

## Runs before the release 8f21311

The figures for one machine in `docs/scaling.md` are from 98feb97.

### Bursts and faults

48 storage nodes, 72 gateways and 24 generators with 4,000 clients, in three zones, at commit 18825bb. All generators read the same Zipf-distributed keys.
The baseline is 192 actions/s (60,000 calls/s) at a p99 of 266 ms.

| Event | Refused | Failed | Of | Recovery | Worst concurrency ratio afterwards |
| --- | --- | --- | --- | --- | --- |
| A burst of 960 actions/s for 20 s; goodput 944 | 145 | 0 | 29,146 | 0 s | 1.20 |
| A 400-tenant configuration, confirmed by all gateways in 0.9 s | 0 | 0 | 9,391 | 0 s | 1.14 |
| A storage node destroyed | 0 | 0 | 9,699 | 0 s | 1.22 |
| A zone of 15 storage nodes and 24 gateways cut off for 31 s. Afterwards 3 gateways still cannot reach 2 of its nodes | 0 | 0 | 18,207 | 3.3 s | 1.28 |

The zone's gateways had their full share 5 s after it returned. In those seconds p99 reached 3.5 s: every client connected to them at once, and the generators,
with 167 clients on one core, fell behind.

No answer was wrong, and the history of 65,378 operations has no violation. Two generators' clocks were set 2 s ahead and 2 s behind. The
[measured](../docs/kvbench.md#distributed-runs) skew was 3,988 ms and the largest error 4.3 ms, so the check finds any read that is stale by 9 ms.

### The whole fleet

This run used a build from before commit 59eb28d, with 20 connections per client. It predates the handling of returning gateways and broken links in
[Balancing](../docs/balancing.md#the-choice), and measured clocks.

120 storage nodes, 600 gateways and 150 generators with 10,000 clients, in three zones. The baseline is 480 actions/s (144,000 calls/s) at a p99 of 220 ms.

| Event | Refused | Failed | Of | Recovery | Worst concurrency ratio afterwards |
| --- | --- | --- | --- | --- | --- |
| A burst of 2,400 actions/s for 20 s; goodput 2,263 | 2,316 | 0 | 73,106 | 1 s | 1.49 |
| A 400-tenant configuration, confirmed by all gateways in 6.8 s | 0 | 0 | 17,669 | 0 s | 1.61 |
| The same burst, with a storage node destroyed halfway; goodput 1,362 | 21,309 | 0 | 72,957 | 0 s | 1.43 |
| A zone of 39 storage nodes and 200 gateways cut off for 30 s | 7 | 347 | 39,272 | 13 s | 5.11 |

The second burst's goodput was lower from its start, for a reason that is not established. The first burst caused no election. Cutting and
restoring the zone each took several seconds, and the recovery time includes the latter. The ratio of 5.11 came from single actions that waited seconds at a few gateways, while the
zone's own gateways had a quarter of their share.

The control plane sent 7,600 long-poll replies and 65 KiB a second, and 10,400 replies and 10 MiB while the zone was lost and returned. Connection
rotation caused 5,500 TLS handshakes a second.

No answer was wrong. The history has 413,998 operations. **With an assumed clock error of 50 ms the check reports 3 violations**, and with 100 ms none.
The clocks did exceed the former: in one of the three, a read ended 101 ms before the write of its value began, and another involves the same generator.
In the third, a scan that began 102 ms after a range delete saw its rows. The clocks of those two generators were off in the directions that explain it, but the
history does not prove by how much. So this run cannot show staleness below 200 ms.

### Capacity

For each storage node there are 34 shards, 8 clients and 50 users. The data fits in memory. The rate rises every 8 s by 20 to 33%. At commit 18825bb, with one figure per run:

| Storage nodes | Gateways | Capacity, actions/s | Per node | Kept | Highest goodput per node | Server µs per call at capacity | Confirmation rounds per action at capacity |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 3 | 1 | 93, 93 | 31 | 100% | 39, 37 | 52, 53 | 12 |
| 48 | 16 | 384 | 8 | 26% | 11 | 160 | 48 |
| 3 | 3 | 320, 280 | 107, 93 | 100% | 113, 95 | 30, 33 | 4 |
| 48 | 48 | 1,152, 798 | 24, 17 | 16 to 26% | 24, 24 | 89, 109 | 32, 40 |

The build of the whole fleet's run, with one gateway per 3 storage nodes, had 24, 19 and 8 per node on 3, 12 and 48 nodes. One before it had 8 on 120, so the decline ends at about 48.

The gateways' tunnels set these capacities: three times the gateways give two to three times the capacity at either size. So the figures show how packets per action grow. A stage
reaches at most 3 nodes of a small cluster, and concurrent stages share packets. In a large one it reaches about 5, alone, and each asks a follower before it answers a read.
At capacity the storage nodes send 270 TCP segments per action with 3 nodes, and about 1,000 with 48. The µs per call count only the processes, without the tunnels; at 8 actions/s per node they are 125 and 160.

Beyond the capacity the fleet sheds: at 5 times it, 48 nodes and 16 gateways served 470 actions/s and refused the rest, with no timeout.

## Capacity of bddeed1 against 8f21311

Each storage node has one gateway, 34 shards, 8 clients and 50 users, and there are 24 tenants. A fifth of the gets go to one partition of flags, which is never updated. The data fits in memory, and
the rate rises by a quarter every 8 s. The two builds ran alternately, three times each, both under the later one's generator.

| Storage nodes | Servers | Capacity, actions/s | Kept per node | Highest goodput, actions/s | TCP segments per action at capacity, from all machines |
| --- | --- | --- | --- | --- | --- |
| 3 | bddeed1 | 585, 585, 465 | | At least 717 | 438 to 543 |
| 48 | bddeed1 | 1,600, 1,248, 1,600 | 13 to 22% | 2,682 to 2,764 | 1,635 to 1,822 |
| 3 | 8f21311 | 465, 465, 465 | | 571 to 663 | 521 to 543 |
| 48 | 8f21311 | 640, 640, 1,248 | 9 to 17% | 639 to 1,265 | 1,574 to 1,902 |

The tunnels cost CPU per packet, so these figures mostly show how the packets per action grow. A stage reaches at most 3 nodes of a small cluster, where concurrent stages share packets.
In a large cluster it reaches about 5 leaders and their followers, and shares few packets.

## Data beyond memory

This section and the next are from development builds of 8f21311.

These runs use the `cold` workload through one gateway with TLS. Each of 3 storage machines has 4 vCPUs, a replica of all 102 shards, `--cache-size 512MiB`, and 2.0 GiB
for the process and the page cache; a process locks the rest. An action takes about 75 ms of round trips here, so there is no capacity at a p99 of 100 ms.
A disk read takes 0.1 to 0.2 ms.

| 9.4 GB per node, actions/s | Action p99 | Success | Server µs per call | Disk reads per action, compactions included |
| --- | --- | --- | --- | --- |
| 200, three periods | 113 to 159 ms | 100%, and 99.5% just after a restart | 63 to 72 | 4.0 |
| 400, two periods | 135, 363 ms | 100% | 44, 49 | 6.2, 3.7 |
| 550 | 352 ms | 99.98% | 43 | 4.0 |
| 700 | | 93% | 36 | 3.3 |

The restart is a SIGKILL followed by an empty page cache, and the rebuild starts from an empty disk under 200 actions/s. Both last until `kvgate status --check` passes.

| | 12,500 users | 125,000 users |
| --- | --- | --- |
| Data per node | 0.9 GB | 9.4 GB, 4.4 times the memory |
| Load rate | 95,000 keys/s | 61,000 keys/s |
| Leader handovers during the load | 0, and 278 in another run | 755 in 512 s |
| Action p99 and server µs per call at 200 actions/s | 151 ms, 61 | 158 ms, 63 |
| Space amplification: the data directory over the data | 2.2 | 1.1 to 1.2, and 1.4 while the log is kept for a lagging follower |
| Write amplification of the load: bytes written over the data | 6.4 to 6.9 | 8.4 to 9.4 |
| Restart | 1.8 s, idle | 3.1 s, under load |
| Rebuild | 44 s, 23 MB/s | 293 s, 33 MB/s |
| Action p99 during the rebuild | 208 ms | 167 ms, with no failed action |
| That over the p99 before it, and after it | 1.38, 0.75 | 1.05, 1.47 |

About 1 GB of each directory is the Raft log. The hypervisor withholds up to 1 vCPU of a machine, which moves p99 as much as a rebuild does.
[The journal](repair-speed.md) has measurements of today's faster transfers.

## The fleet on one machine

`kvbench run fleet` and `fleet-idle` start these clusters, here with their data in memory, on a 32-vCPU virtual machine. Each row is one run. Idle cost is the processes'
CPU time over 10 s, with no client.

| Storage nodes, gateways, shards | vCPUs | Idle storage | Idle gateways | Largest idle gateway |
| --- | --- | --- | --- | --- |
| 30, 300, 1,024 | 8 | 1.28 cores | 0.24 cores | 25 MiB |
| 30, 300, 1,024 | 32 | 2.00 cores | 0.37 cores | 25 MiB |
| 120, 600, 4,096 | 32 | 6.6 cores | 1.7 cores | 28 MiB |
| 120, 600, 4,096, `--secure` | 32 | 6.9 cores | 2.1 cores | 33 MiB |

About 20 MiB of a gateway's resident set are the executable's pages, which the processes of a machine share. Heartbeats are the idle cost
of storage, so the larger cluster does not start on 8 cores.

The next table loads the larger cluster from 10,000 clients of 400 tenants, in 25 processes.

| TLS | Connected and preloaded in | Actions/s | p50 | p99 | Unsuccessful | Server cores | Elections a second |
| --- | --- | --- | --- | --- | --- | --- | --- |
| No | 5.6 s | 30 | 27 ms | 60 ms | 0 | 13.7 | 0 |
| Yes | 16 s | 100 | 50 ms | 234 ms | 0 | 19.7 | 0 |
| Yes | | 300; the generators fell behind | 115 ms | 664 ms | 0 | 24.2 | 0 |
| Yes | | 434 of 600; the machine is saturated | 528 ms | | 24% refused, 4% failed | 26.3 | 11 |

Neither run had a wrong answer or a violation. They do not test the concurrency bound: below saturation a gateway gets under 70 frames per window instead of the
defined 200, and the ratio, 2.7 to 5.1, is mostly sampling noise.

**TLS with rotation.** The last table compares three alternating pairs of `kvbench run steady --clients 100 --warmup 2s --duration 8s`, at 1,000 actions/s. A connection age of 1 s is a sixtieth of the default.

| Flags | Server µs per call | Client µs per call | Action p50, ms | Action p99, ms |
| --- | --- | --- | --- | --- |
| None | 44.6, 40.9, 41.4 | 9.6, 10.2, 10.9 | 26, 29, 39 | 59, 60, 65 |
| `--secure --connection-age 1s` | 41.7, 41.2, 45.0 | 14.3, 13.9, 13.9 | 34, 34, 39 | 73, 56, 75 |

## Two sizes

`kvbench run large-data --rate 100` with one gateway gave these figures per storage node, each from one run. All processes shared 4 vCPUs of a busy machine, so bytes are more reliable than times.
Memtables of 256 KiB give the larger store 3,600 times their size, where 1 TB has 7,500 times. Its cache is 32 MiB, and its tables leave the page cache every second.

| | 95 MB, 580 tables | 942 MB, 4,813 tables |
| --- | --- | --- |
| Load | 19 s | 268 s |
| Bytes written over bytes stored, with the log | 10.1 | 12.9 |
| Idle cores; peak resident memory | 0.04; 176 MB | 0.05; 212 MB |
| `chat`: KB read per action, compactions included; server µs per call; action p99 | 117; 71; 116 ms | 177; 84; 270 ms |
| Small puts a second with the SDK's request IDs; with UUIDv4 | 20,800; 22,100 | 22,400; 20,500 |
| KB read per put with a UUIDv4 | 0.36 | 0.40 |
| Restart after SIGKILL | 0.5 s | 1.5 s |
| Deleting 200,000 expired rows in 20,000 partitions; its reads; the first scan of 180,000 of them afterwards | 20 s; 115 MB; 1 ms | 76 s; 532 MB; 7 ms |
| Idle rebuild | 140 MB/s | 158 MB/s |

## The bounds of the control plane

| Traffic | Limit |
| --- | --- |
| Long polls | Each gateway polls each storage node about every 10 s. 600 gateways and 120 nodes exchange 7,600 replies and 65 KiB a second |
| Limits for the whole fleet | Only while a tenant has one: each gateway reports to one storage node, 10 times a second, and from 240 gateways on 2,400 times a second in all |
| Client connections | 5 or 6 for an idle client and one for the gateway list. The former are replaced every 30 to 60 s |
| Controller rounds | A node repeats its replicas only if they changed, and about 1,000 unchanged ones are refreshed per round for their usage. Rounds are 20 times the planning time apart during moves (0.1 to 0.5 s), and 100 times otherwise (1 to 5 s) |
| Cluster state | Storage nodes and gateways receive only the changed shards. A gateway gets all of them at its start, and from a node that has restarted since the gateway's version |
| Probes of a slow storage node | A sample of 15 gateways sends them, whatever the size of the fleet |
| Leader announcements | Only for a leadership gained. From 64 gateways on, a node sends 150 replies a second after a burst of 4,800; gateways also learn leaders from redirects |
| A gateway's routing table | A leader change applies at once, and copies one chunk of at most 64 routes |
| The gateway list | A gateway follows the lists of two storage nodes, and takes a change from each at most every 4 ms per listed gateway, 2.4 s at 600 |
