# Garbage collector headroom

## Problem

A gateway's live heap is under 10 MiB, and Go's default lets the heap grow only by its own size between collections.
At 150,000 calls/s over 4 gateways, each one collected about 440 times in a run of 7 s plus the preload. A gateway must
also stay under 30 MiB resident when it has never been loaded, because hundreds share a machine, and under 256 MiB always.

## Options

- **A fixed high `GOGC`.** Not measured. The runtime's minimum heap scales with it, so `GOGC=2000` lets an idle process
  fill 80 MiB with the garbage of its polls, and a live heap of 50 MiB would get a goal of 1 GiB.
- **`GOGC=off` with a memory limit.** Not measured. Every process grows to the limit, and it gives no rule for storage
  nodes, whose live heap is the cache.
- **Headroom that follows the allocation rate** (chosen). After each collection, set `GOGC` so that the headroom is 2 s of
  allocation, at most 80 MiB for a gateway and 256 MiB for a storage node. A cleanup function runs it, so it has no timer.

## Measurements

`kvbench run steady --rate 500 --users 2000 --duration 6s --warmup 1s` on `kvgate dev`, seeds 1 to 3, alternating, on a
shared 32-core machine with a load average near 19. Figures are for the first gateway and the first storage node, over
the life of the process.

| | `GOGC=100` | Chosen |
| --- | --- | --- |
| Gateway collections | 449, 420, 441 | 10, 10, 10 |
| Gateway CPU seconds | 6.67, 6.42, 6.78 | 4.58, 4.60, 4.60 |
| Gateway peak resident MiB | 52, 58, 65 | 113, 109, 110 |
| Gateway resident MiB before any load | 20 | 19 |
| Storage collections | 40, 37, 38 | 13, 12, 12 |
| Storage CPU seconds | 39.1, 40.8, 39.7 | 39.1, 39.4, 37.6 |
| Storage peak resident MiB | 544, 549, 517 | 679, 654, 704 |
| Action p99 ms | 183, 39, 69 | 61, 50, 44 |

A gateway uses 30% less CPU for about 50 MiB more. For storage the difference in CPU is within the noise at this rate,
and so is the p99 on a machine this busy. The storage policy stays for its lower bound of `GOGC=50`, which should matter
once the cache, on the Go heap without cgo, is large; that case is not measured.

## A heap goal of 2.2 GiB after a restart

The first run of `kvbench run soak` failed: a storage node with a 64 MiB cache grew to 2,215 MiB in the 80 s after a restart, while
its peers stayed at 200 MiB. During start-up the live heap is about 8 MiB and allocation is fast, so the tuner sets `GOGC` to about 3,200. Its next
sentinel survives a collection that is already running. If that one ends with the 68 MiB that recovery has allocated meanwhile,
the value applies to those, and nothing corrects it until the heap reaches the goal or two minutes pass. This mechanism is inferred
from the figures and the runtime's source.

| 60 restarts of storage nodes, read after 1.5 s | Heap goals above 1 GiB | Highest goal |
| --- | --- | --- |
| No upper bound on `GOGC` | 13 | 2,246 MiB |
| At most 400 (chosen) | 0 | 330 MiB |

The bound reduces the headroom only below a live heap of 64 MiB; its effect on CPU there was not measured. A timer that repeats the adjustment
would still overshoot by one period's allocation. Gateways were not affected, because they have a memory limit.

## A smaller headroom for storage

The lower bound is now `GOGC=12`; [pacing.md](pacing.md#slow-periods-that-pacing-does-not-explain) has the runs.

## Rarer collections on storage nodes

A headroom of 20 s of allocation instead of 2 s was meant to make the collections that delay actions rarer. It was never timed by itself, and it was
reverted: a node then takes its whole headroom on top of a short peak of live responses, and the prefault makes all of it resident.

| `TestManyReadersOfOneLargeValue`, 30 runs each | Median of the leader's peak resident MiB | Highest | Runs above the limit of 512 |
| --- | --- | --- | --- |
| 20 s | 269 | 514 | 2 |
| 2 s (kept) | 269 | 350; 452 in 28 other runs | 0 |

`GOGC` of at most 250 instead of 400, with 20 s, still reached 437 MiB.

## The rules for each role

The garbage collector's headroom follows the allocation rate. A gateway uses up to 80 MiB of
headroom within a soft limit of 176 MiB plus its cached rows, and a sidecar up to 256 MiB within 416 MiB. A storage node uses `--cache-size` for its caches and memtables,
and a quarter of that as headroom, from 32 to 256 MiB. Requests in progress and up to 64 MiB of recent log entries come on top.
The headroom is never less than the live Go heap on a gateway, half of it on a sidecar, and an eighth of it on a storage node.
On Linux, a storage node faults in its memtables, its headroom and up to 64 MiB more in the background, so these are resident before they are used.
Its heap has huge pages, and so has that of a gateway whose headroom is at least 32 MiB.
