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

Gateways get no hints. They learn the recorded state from any seed or known node, and skip the nodes whose dials fail, since each silent
address costs seconds.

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
