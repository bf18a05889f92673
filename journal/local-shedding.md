# Shedding for one storage node of many

## Problem

A gateway applied the highest level of any storage node to every new action. On 3 nodes that is right, since every action reaches all of them. In
[the rehearsal](rehearsal.md), two or three of 24 machines lost 40 to 60% of their CPU time to the hypervisor at any moment. Each time one of them shed for a second, a
fifth of **all** actions was refused, although with a shard key only one in 24 belonged to it. That refused 1 to 2% of the actions at a third of the capacity, and 120 machines
would have five times as many such seconds. It also held every node to the throughput of the slowest.

## Options

| Option | Verdict |
| --- | --- |
| Apply a node's level only to the actions whose first request reaches it | Rejected: a node that actions reach only later, such as the leader of a shared key, could not shed at all |
| Apply it to the others too, less a constant | Rejected on paper: without locality the loop would need a correction of 2 out of its maximum of 3, and would begin to break running actions |
| The SDK repeats the first request's routing hash | Rejected: it changes the SDK, the sidecar and the HTTP action token |
| The node measures its local share, from a table of the action IDs whose first request it saw (chosen) | One new field. A node of the previous release reports 0, which gives the previous rule |

Let a node want the fraction *f* of its load. Its local actions are the share *p* of all actions, which the gateway estimates from the fan-out of first requests, and bring the share *s* of the load.
Remote actions are admitted at *f* times the lower of *s/p* and (1-*p*)/(1-*s*), and local ones take the rest. With *s* = *p*, as without a shard key on 3 nodes, nothing changes.
A first formula lacked the bound *s/p*. At *p* = 0.9 and *s* = 0.95 it would have halved what clients refuse by themselves, to gain 5% of goodput.

## Measurements

These are in virtual time, with the real servers on modelled CPUs, `chat-declared`, 12 storage nodes and a timeout of 2 s. A cell has three seeds, and the runs are not deterministic.

| A burst of 5 times the nominal capacity, for 6 s | Goodput over that capacity | p99 of the admitted actions, s | Timeouts |
| --- | --- | --- | --- |
| The highest level | 1.02, 0.82, 1.04; again 0.87, 0.98, 0.92 | 1.0, 1.2, 1.3; 1.0, 1.0, 1.4 | 0 |
| Local actions first | 1.36, 1.38, 1.31 | 1.8, 1.6, 1.5 | 8, 0, 0 |
| The same, but not in the first second of a surge (kept) | 1.01, 1.27, 1.07 | 0.9, 1.1, 1.2 | 0 |

The wrong guess was that the rule could apply at all times. At the start of a burst the first node that detects it protects the others, which need some hundred milliseconds more.

When one node lost 80% of its CPU time at 60% of the capacity, 94.5, 90.0 and 100% of the actions succeeded before, and 99.5, 100 and 97.8% after.
In one run each with undeclared `chat`, a burst's goodput went from 0.72 to 0.81 on 12 nodes, and from 0.79 to 0.76 on 3, which is within the noise.

## Spikes of refusals from one node's queue

The rehearsal still had spikes of 100 to 300 refusals in one second, far more than one node's users. The suspected cause was a surge after a gain of leaderships. It needs none.
A node with a long queue asks for a twentieth of its load, to drain the queue quickly. Its remote actions alone bring more than that, so most actions of the **whole fleet** were refused, although few of them reach that node.

The model has the real servers in virtual time, 1 ms per link, actions of 62 calls in 12 stages, and a timeout of 2 s. Three times in 12 s, one node loses part of its CPU time for 3 s. A cell has
the refused and the failed actions of one run. Every variant applies only while most peers have their usual demand.

| Nodes; actions/s; CPU time lost | Before | The correction is at most a half | The node overstates its local share | **The report names the part that only drains** |
| --- | --- | --- | --- | --- |
| 24, with a shard key; 1,100; 70% | 193, 0 | 33, 0 | 226, 0 | 32, 0 |
| 24, with a shard key; 1,100; 80% | 125, 9 | 16, 12 | 209, 11 | 33, 11 |
| 24; 600; 70% | 674, 0 | 28, 0 | 101, 0 | 268, 0 |
| 24; 600; 85% | 953, 3 | 194, 16 | 614, 5 | 695, 15 |
| 12; 400; 70% | 786, 0 | | | 452, 0 |
| 6; 300; 70% | 1,215, 0 | 914, 17 | | 1,128, 0 |
| 3; 140; 70%; the sum of four seeds | 2,971, 0 | | | 2,401, 0 |
| 3; 200, near saturation; 70%; the sum of four seeds | 5,318, 229 | | | 4,688, 127 |

- The bound on the whole correction refuses least, but it also admits the node's own users into its queue. On 6 nodes that broke actions. That run's bound also applied whenever the node's own demand was steady.
- The overstated share gained little, because of the bound *s/p*.
- In the chosen variant, local actions get the whole correction. Remote ones may use half of the node's capacity, as far as they are unrelated to it (1 - *p*/*s*). The value is a new key of the report, which earlier gateways ignore.

**The cost** is a few more timeouts on a node that has lost nearly all of its CPU time. Without a shard key, the remote load alone then exceeds its capacity, and is still shed until the node is evicted.

## The reach of a node

On [the whole fleet](fleet-run.md#one-starved-node-refused-everyone), under a tenth of the actions reach an ordinary node, so refusing a random action for its sake costs ten times what it saves.
A gateway now measures that fraction for each node. A level applies to remote actions only if the nodes that ask for at least as much are together reached by a quarter of the actions.

These runs use the model above, and both sides drain by local actions. A cell has the refusals of one run.

| Nodes; load | Without the rule | With it |
| --- | --- | --- |
| 48; the load doubles while one node loses 80% of its CPU time; two seeds | 346, 822 | 257, 294 |
| 48; steady, and a node loses 85% | 31 | 31 |
| 24; steady, and a node loses 80% | 55 | 65 |
| 24, without a shard key; steady, and a node loses 70% | 28 | 47 |
| 12 and 24; a burst: goodput | 0.98, 0.81 | 0.99, 0.89 |

So by itself it gains only beside a rise of the load. The model has hardly any cache misses, and so fewer remote actions than the fleet.

**The first version broke admitted actions.** A tester overloaded one of 9 nodes with the later stages of 11% of the actions. Nothing refused those at their start, and 6 to 18% of the admitted ones broke, against none before.
The reach is now ignored if remote actions bring most of a node's load, or if the node begins to refuse actions in progress. None broke in three runs, and half of the unrelated actions are refused again, as before the rule.

## The cost of 400 tenants

On those machines, aging every tenant's sums every 5 ms took 3% of a storage node's CPU time and 4 to 5% of a gateway's. Under a steady load no level depends on them,
so they are now aged together after several windows, which takes `RecordWork` with 400 tenants from 2.1 to 0.5 µs. Deferring them during an overload as well
raised the quiet tenants' p99 above its bound in the model with 2,000 tenants.
