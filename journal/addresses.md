# Nodes that change their address

## Problem

Peers took each other's addresses from the cluster state, and only the metadata shard can change that state. When two of its three voters
restarted at new addresses, it needed the new addresses to get a quorum, and a quorum to record them. Every shard stayed down.

## Options

| Option | Verdict |
| --- | --- |
| Require stable DNS names | A setting is no fix, and `kvgate dev` and the systemd units use IP addresses |
| An operator's command that forces a new state | An outage that waits for an operator |
| A gossip protocol, with a version per address | The version would be a counter on a disk that may be an old copy, or a clock |
| **Addresses as hints in the existing heartbeats** | Chosen |

A heartbeat already proves which identity answers at an address, so a hint needs no version and no trust. It is tried while the peer is not
live, kept while the peer answers there, and dropped otherwise. A wrong hint costs one heartbeat. The cluster state stays the only durable record.

- A heartbeat has its sender's address. It counts even if it was meant for another identity, which is what swapped nodes send each other.
- It also lists the live peers that answer elsewhere than the state says. Two nodes that have both moved meet through a third. The list is normally empty.
- A node whose own record is wrong sends a heartbeat to every seed and known node, and joins through its own controller, which follows the
  hints. It checks its record for as long as it runs, because a node with an old disk can believe at first that the record is right.
- Status follows the hints too. Otherwise `trust-survivors` could not reach a survivor that moved while the metadata shard waits.

Gateways get no hints. They learn the recorded state from any seed or known node; see [below](#a-gateway-that-knew-half-of-a-move).

## An address no longer retires a node

A new identity used to retire whichever node had its address. Where addresses are reused, an empty node can get the address of one that is
in the middle of its move, which would then quarantine its intact data (`TestEmptyNodeAtVacatedAddressRetiresNoOtherNode`). Now the name must match too.

## Connections to the wrong node

Three of 600 simulation seeds left a node unreachable for good. A dial had looked up its address before a swap and connected after it, so a
connection that worked led to another identity, and nothing ever replaced it. A cached DNS record does the same. Now a node closes a connection that
was meant for another ID, and heartbeats and the controller dial again when another node answers (`TestConnectionsDoNotOutlastOutdatedHostName`).

Five of the next 600 seeds showed the converse. The heartbeats' connection reached the right node under an address that it had left, so the peer stayed live
and hints were ignored, while Raft's connection went elsewhere. A heartbeat whose answer has another address now causes a new dial too. A relayed hint
no longer replaces one that is being tried.

## A gateway that knew half of a move

`TestNodesRestartAtOtherAddresses/all_of_many_move` failed about once in 100 runs: writes had resumed, and then a get found no reachable leader.
Logs of each commit and each poll showed the cause. The metadata shard records one address per version, here six versions from 1.48 s to 1.54 s.
A gateway whose poll was at the one live seed took the first two or three, and so served some shards. But every poll goes to the next source, and that was an old
address. It waited 2 s for that dial, and for the next one, while it had a working connection to a node with the newest state. Skipping the nodes whose dials fail
did not help, because a dial fails only after 2 s, and seeds were never skipped.

The fault did not need a move. Every dead seed hid every change of the cluster state, also of the configuration, for 2 s in each rotation.

| Option | Verdict |
| --- | --- |
| Record all known addresses in one version | Not built. It shortens the 60 ms, but nodes can restart at any interval, and dead seeds would still hide changes |
| Stay with a source until it fails | Not built. A source that is cut off from the metadata shard would keep the gateway on an old version |
| Poll several sources at once | Not built. Each sends the whole shard map to every gateway |
| Poll only connected sources | Not built. After a swap, a node's connection is closed as misrouted, so a source with a newer state might never have a turn |
| **Keep the rotation, and cancel a poll whose source is not connected** | Chosen |

A poll waits 20 ms for a connection. Then the gateway dials all seeds, and the first check that finds another source connected moves the poll there. The
abandoned dial continues, so a distant source is connected at its next turn. A poll also moves when its connection leaves pings unanswered, and
a failed poll is repeated at a connected source without a backoff. There is still one poll at a time, and no timer while its source is connected.

| Test | Failures before | After |
| --- | --- | --- |
| `all_of_many_move` | 9 of 1,000 | 0 of 2,000, and 0 of 400 with the race detector |
| `gateway.TestEachNewAddressArrivesPromptlyDespiteDeadSeeds` | 100 of 100 | 0 of 300 |
| `gateway.TestGatewayFollowsMoveOfAllNodesThroughOneSeed` | 100 of 100 | 0 of 300 |

1,049 simulation seeds with 558 address changes passed afterwards. Two delays remain. A connected source with an old state holds a poll for about 3 s.
And a node that restarts at a new address can spend 1 s on a metadata voter's old address before it tries the hints, which is why the first version above took until 1.48 s.

## Measured

The time from the restart until 60 partitions accepted a put through each of 2 gateways, on `kvgate dev` with 3 storage nodes, 4 shared cores and
one run each. The old addresses refused connections.

| Move | Before | After |
| --- | --- | --- |
| Two nodes to new addresses | Down after 15 s | 0.47 s |
| Two swap; all three rotate | Not run | 0.41 s; 0.56 s |
| All three move, one of them to a vacated address | Not run | 0.79 s |
| All three move, and every process restarts with new seeds | Not run | 0.31 s |

In the simulation the old addresses are silent. Its seven cases, with three to six nodes, took 0.6 s to 11.8 s of virtual time, before gateways skipped silent nodes.

## How an address spreads

A node is named by the random ID in its data directory, not by its address. A node that starts at another address announces it in heartbeats to
its seeds and to every node that it knows, and they pass it on. A peer uses that address once the expected ID answers there. The metadata shard
can therefore regain its quorum and record the address, and gateways then learn it from the cluster state. A gateway polls its seeds and the
known nodes in turn for that state, and waits at most 20 ms for one that is not connected while another one is. About every 3 s it also asks the addresses of
the nodes that fail, where other nodes may answer. A storage node with no live peer polls its seeds and the known nodes too, one a second.
