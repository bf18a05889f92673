# The gateway list, and staying with one cluster

## Problem

A client took its list from one gateway, which took it from one storage node, which lists only the gateways that reach it. With one gateway and
one storage node cut off together, that node dropped the other gateways after 12 s, and the clients of that gateway followed.

Nothing but an address tied a client to its cluster either. When another cluster's gateway took a seed's address, a sidecar wrote to that cluster.

## Options for the list

| Option | Verdict |
| --- | --- |
| Keep the list in the metadata shard | Not built. Gateways must come and go while that shard is down |
| Each client confirms a removal with a second gateway or a probe | Not built. One gateway's exit would cause 10,000 handshakes |
| Refuse a list that shrinks by more than some fraction | Not built. It is wrong for a real scale-down, and for a small loss |
| Each gateway merges two zones' lists, and says when it may be isolated | Chosen. It costs a second poll per gateway, and clients nothing |

Merging alone is not enough: a gateway that starts inside the partition has no earlier list to keep. So it also marks the list as partial, and
clients only add from such a list. A client stays on a partial source for one poll, because during a storage outage every source is partial.

## What the simulation added

With the list fixed, 15 of 150 seeds still lost writes 5 to 12 s into such a partition. The isolated gateway answered probes and held calls
until their deadline, so it refused too few to be avoided, and the hedge budget ran out.

| Change | Result |
| --- | --- |
| The gateway reports full unavailability once its connections to most leaders are silent | 4 of those 15 seeds still failed, in 7 of 45 runs |
| Clients count such a gateway as stalled, and a gateway that reaches one zone of three counts as cut off whatever its cached leaders say | 1 of 400 seeds failed |
| A timed-out leadership poll counts as a failure. It had cleared the evidence for the 2 s of the next dial | 1 of 500 seeds failed, in about 4% of its runs. It isolates two gateways of three |
| A hedge away from a cut-off gateway needs no budget | 4 of 100 runs of that seed failed. The budget had been a wrong guess: a trace showed a hedge delay of 1 s |
| The report of being cut off lasts 2 s instead of 1 s | 5 of 200 runs failed |
| An unknown outcome is no latency sample. Those of the isolated gateways had raised the hedge delay | None of 200 runs failed, and none of 400 new seeds failed this check |

## On real processes

Three storage nodes and four gateways ran in a network namespace, and nftables cut off one of each for 37 s. Twelve clients each sent 20 batches
a second with a timeout of 2 s. Before, 1,179 of 9,466 batches failed, from 12 s after the cut until its end. After, none of 9,459 did.

## Cluster identity

A check per connection would be cheaper than one per request, but a gateway that has not reached any cluster can join a wrong one after the
check. So each request carries the ID, in a field that storage nodes already checked. The client turns the refusal into a transport error, so it
fails over without using its retry budget. A gateway of an earlier release ignores the field, and a restarted process has no memory of its cluster.

## Clients without the list

`DisableDiscovery` makes a client use only its seeds. It is for a network in which the gateways' own addresses cannot be reached. It is off by default because such a client learns of no new gateway
and cannot choose among those behind its proxy. It has no measurement of its own.
