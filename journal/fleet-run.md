# The whole fleet

## Questions

Neither one machine nor [the rehearsal](rehearsal.md) can answer these: the cost of polls, invalidations and cold gateway caches grows with the number of servers.

1. Do 120 storage nodes, 600 gateways and 10,000 clients of 400 tenants hold 2M calls/s of `chat-declared`, with TLS and 700 writes a second to cached keys, at 99.9% success and a p99 of 1 s?
2. At that load, is p99 back within 1.5 times its baseline 30 s after a burst, a configuration push, a destroyed machine, a power loss, a clock step and a cut zone?
3. What is the capacity, and what is that of undeclared `chat` and `service`?
4. Where does the time go? [That table](where-the-time-goes.md#the-whole-fleet) has its own entry.
5. Do 250 server cores hold 2M calls/s? This needs a smaller cluster of its own.

## Method

Every machine has 4 cores. Each storage node has its own and 34 shards. The gateways are single-threaded, **six to a machine**, and 36 machines generate the load.
That makes 256 machines. Above that number the test network delays the first packet to a peer by up to seconds, and a fault takes up to 30 s to reach every machine.
A twentieth of the fleet first showed that the user-space tunnel of such a machine carries 18,000 packets a second with 0.6 cores, three times what the fleet needs.

The least round trip is 2 ms, and processors differ by up to a factor of 2. The 20,000 users have about 0.1 GB per node, which fits in memory. CPU shares come from `/proc` every 2.5 s.
Every figure is one run, and none alternated with an earlier release. The runs took 636 core-hours, where 500 were planned for a single one.

## First run: commit 8032ac6d failed

No answer was wrong. But the fleet refused a fifth of the actions at half of the target, while its machines were half idle.

| Offered actions/s | 1,675 | 3,350 | 5,025 | 6,700 | 9,715 | 13,400 |
| --- | --- | --- | --- | --- | --- | --- |
| Successful, with 700 shared writes a second | 1,682 | 2,690 | 3,876 | 5,994 | 4,130 | 6,172 |
| Successful, with 20 | | | | 6,535 | 9,777 of 10,050 | 12,698 |
| Successful, with 700 and the first two fixes below | 1,659 | 3,303 | | 6,325 | 9,526 | 9,191 |

All three rows are from the same machines. At a fifth of the size, the rehearsal had shown none of the three causes as such.

### Responses grew with the queue

The leader of the hottest key sent up to 385 MB/s, against a mean of 8. The first guess was a large value, but shared values have 200 bytes.
Each response had every batch that the log had gained since the gateway sent its request. A longer queue meant larger responses, which lengthened the queue, until each had the whole tail of 45 KB.

| Option | Verdict |
| --- | --- |
| Remember what each connection has been sent | Rejected. A gateway does not decode the response to a cancelled request, and a gap empties its cache |
| Leave the values out of late responses | Rejected. The invalidations alone still grow by 11 KB per second of delay |
| End the update at the position at which the request arrived (chosen) | The model already samples that early. A confirmation or a change of the pairs extends it, without values |

With a queue of 260 ms that node's responses had about 2 KB, where they had had 11 KB at 320 ms. Three later periods of 5 s still had 68 to 122 MB/s. The wait before a request is read is the suspected cause.

### The pauses between a hot key's writes did not form

[Pacing](gateway-cache.md#the-key-that-is-always-being-written) should have left that leader 3,000 requests a second, and it had 17,000. Each write waited at most 300 ms, which allowed 50 ms for the mark
before a pause of 250. Marks took longer on this network. So each write started at its own time limit, 14 ms after the previous one, and the key stayed marked.

- The writes that wait for one key now start together. In the simulation, with time limits inside the pause, that alone took the hits from 25% to 83%. On the fleet the leader had 6,000 to 7,700 requests a second.
- At twice the target it was still overloaded, because its marks grow with its queue and the pause did not. The pause is now at most 8 times the mark, and at most 1 s. A fixed 500 ms broke the test's bound of 400 ms
  for a write on a fast network, and 12 times came within 40 ms of it. Short marks now have shorter pauses: the p99 of writes that were merged with a paused one fell from about 300 ms to 69 to 85.
  The gain of this step on the fleet was not measured by itself.

### One starved node refused everyone

At any time up to a tenth of the machines lost about half of their CPU time to their hosts. About every 10 s such a storage node refused 3 to 65% of **all** actions, for a second or two.
Two changes followed, which the fleet did not measure apart: [draining a queue by local actions](local-shedding.md#spikes-of-refusals-from-one-nodes-queue), and [the reach of a node](local-shedding.md#the-reach-of-a-node).

### Starved generators

They were the whole tail above 600 ms. At 6,700 actions/s the 27 generators that lost under one core had a p99 of 514 ms, and all 36 had 1,524 ms.
The later runs therefore give the generators the machines with the least steal time in a probe of 6 s. The servers get the rest, so their machines are worse than average.

### Undeclared workloads

These ran only on this build. A cell has the successful actions a second. `chat` had 700 shared writes a second.

| Offered actions/s | 1,005 | 2,010 | 3,350 | 5,025 | 6,700 |
| --- | --- | --- | --- | --- | --- |
| `chat`, 273 to 291 frames per action | 1,010, p99 516 ms | 1,948 | 3,323 | 4,837 | 6,331 |
| `service`, 379 to 428 | 988, 0.4% refused | 1,944 | 2,879 | 2,600 | 2,682 |

## 248 server cores: commit 0f780202

This cluster had 33 storage machines, and 29 with two gateways each. The clients, tenants, users and shared writes were the fleet's. Its hosts withheld less than the fleet's did.

| Workload | Actions/s | Held for | Unsuccessful | p50, p99, ms | Frames per action | Cores of the processes |
| --- | --- | --- | --- | --- | --- | --- |
| `chat-declared` | 6,700 | 60 s | 0.016% | 144, 520 | 99 | 66 |
| | 8,040 | 15 s | 0 | 166, 680 | 96 | 72 |
| | 9,715, the highest tried | 15 s | 0 | 221, 930 | 95 | 75 |
| `chat` | 5,025 | 10 s | 0 | 315, 791 | 228 | |
| | 6,700 | 14 s | 2.7% | 477 | 224 | |
| `service-declared` | 5,025 | 10 s | 0 | 160, 451 | 157 | |
| | 6,700 | 14 s | 0.16% | 239, 1,376 | 148 | |

At 6,700 actions/s the cache hit 88%, and a shared write had a p50 of 47 ms and a p99 of 354. No answer was wrong.
**This cluster's capacity is above the whole fleet's.** The likely causes are its better machines, its shorter marks, and that 58 gateways refill a written key a tenth as often.

## Second run: commit a454da0f

The fleet held 6,705 actions/s, or 2.01M calls/s, for its baseline of 30 s: 7 of 201,164 actions were refused, p50 was 132 ms and p99 440. The cache hit 76%, an action took 120 frames,
and a shared write had a p50 of 86 ms and a p99 of 586. No answer was wrong. The history of 164,695 operations has no violation at a clock error of 11 ms, and 5.7 of 90 million reads of shared keys were compared across generators.

| Event | Actions until the next one | Refused | Failed | Recovery | Pooled p99 from 30 s after, ms | Concurrency ratio |
| --- | --- | --- | --- | --- | --- | --- |
| 33,500 actions/s for 20 s; goodput 10,397, none broken | 1,119,895 | 468,489 | 0 | Not met | 762 | 1.37 |
| A configuration of 400 tenants, on all gateways in 0.8 s | 335,106 | 0 | 0 | 0 s | 307 | 1.28 |
| A storage machine is destroyed | 402,116 | 1,343 | 0 | Not met | 709 | 1.63 |
| A power loss of 5 s | 402,181 | 6,184 | 0 | Not met | 477 | 1.34 |
| A storage clock steps 1 hour ahead | 402,435 | 1 | 0 | Not met | 504 | 1.45 |
| A zone of 39 storage nodes and 198 gateways is cut off for 30 s | 662,880 | 4,674 | 128 | 25 s | 344 | 1.39 |

Four actions broke, all while the zone was cut off. No gateway exceeded 124 MiB at the end of a phase. The destroyed node's replicas had been rebuilt by the end of the run.

**Four of six recoveries were not met.** The criterion needs 30 s in which no window of 2 s exceeds 660 ms. From 10 to 30 s after the burst nothing was refused and no second exceeded 520 ms, and then p99 rose again.
The clock step refused one action in all. The three largest spikes outside the burst and the cut came while the leader of the hottest key lost 0.4 to 0.9 cores to its host.
A stretch of 7 minutes without any event was not run, so the events are not excluded as causes. Between the burst and the cut, 0.42% of the actions were refused.

| Offered actions/s, for 10 to 20 s | 8,375 | 10,050 | 11,725 | 13,400 | 15,410 |
| --- | --- | --- | --- | --- | --- |
| Successful | 8,393 | 8,870 | 11,049 | 11,276 | 11,332 |
| Unsuccessful | 0.03% | 12% | 6% | 16% | 27% |

These steps followed the faults. The capacity was 2.5M calls/s, at a p99 of 471 ms, and the highest goodput 3.4M. The target of 4M is missed.
A rise from 30% to the full load with cold caches refused 2,800 and 4,000 actions.

## What stands in the way

The hottest key is read 19,000 times and written 68 times a second. In the burst its leader served 11,500 requests a second with a mean of 102 ms, while the mean storage machine was 45% idle.
Each of its marks sends every read to one node, and each release makes up to 600 gateways read it again. Serving a marked key from the log, with the value in its invalidation, would remove both, and needs a new model.

One rule changed after this run: a node's level now also applies to all actions if remote ones bring most of its load. That can only add refusals, and was not measured on machines.
