# The packages of a storage node

## Problem

`internal/storage` was one package of 10,000 lines. Its replica type reached 23 members of `Node`, so nothing showed which state a replica depended on, and peers could be
tested only inside a whole cluster.

## Design

| Package | Imports | Asks its node |
| --- | --- | --- |
| `lifecycle` | None of these | Nothing |
| `peer` | `lifecycle` | 4 methods |
| `snapshot` | `peer`, `lifecycle` | 4 methods |
| `replica` | All of the above | 5 methods |

Each takes its resources in a `Config` and its questions in a `Host` interface. `wiring.go` implements the interfaces on small wrapper types, so `Node` exports nothing new. `depguard` enforces the directions.

- **Reads stay in `storage`.** A read spans shards and owns the request's memory and ledger charge. A replica only publishes its leadership and evidence.
- **A write crosses the boundary as `replica.Write`:** a request, a deadline and a callback. Before, the replica held the whole execution.
- **A peer confirms terms, not leaderships.** A round used to be keyed by a pointer to the replica's leadership, which would have been an import cycle. It is now a sorted list of (shard, replica, term).
- **The store, the log and the peers are concrete types in `replica.Config`.** Interfaces for them would have one implementation each, since the simulation replaces the file system and the network below them.

A replica still performs its own I/O, unlike Raft's state machine. Separating that would be a rewrite of recovery and splits, and was not tried.
