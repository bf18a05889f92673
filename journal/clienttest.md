# A cluster inside a unit test

## Problem

`Client` is a struct, and its batches and options are opaque, so an application could not fake it. `kvgate dev` takes 0.5 s and five processes, and has
neither a clock nor faults. The target was a real client on the real state machine within 100 ms.

## Options

| Option | Verdict |
| --- | --- |
| One `kv.Store` behind a small server | Rejected on paper. It would repeat the gateway's ordering, lookups, feed and cache, and drift from them |
| The simulation's harness | Rejected: it needs virtual time, and links the history checkers |
| Three storage nodes and a gateway on the in-memory network and file system (chosen) | 37, 38 and 75 ms per start and put, in three runs of 20 on a busy machine |

## What had to change

- **The first start took 126 ms of virtual time,** of which 100 were the stagger of the first election. The planned leader of a new shard has no competitor, because
  the other voters already delay their first campaigns. It now waits only one heartbeat interval after it finds a live quorum.
  With no wait, 7% of the starts took 200 ms, because a voter that had not yet found the candidate live dropped its vote.
- **The SDK's retries hid injected faults,** so the test's client makes one attempt. That exposed real refusals instead: six puts of 4 MiB were refused because
  flushing was behind. The proxy that injects the faults therefore executes the remaining operations with a second client, which retries.
- **A stepped clock is not seen at once.** A shard's time is the median of its voters' clocks, which travel in heartbeats, and a client's request IDs would be
  expired after a step of a day. One mechanism solves both: each client sends a delete with an expired ID until the refusal carries the new time.
- A frozen clock was not built. Nodes extrapolate each other's clocks with their uptime, so it would be exact only to a heartbeat. `testing/synctest` gives exact time.
