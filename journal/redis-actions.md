# Actions over the Redis protocol

## The problem

The sidecar inferred actions from timing, and [broke 24 to 65% of them](sidecar-overload.md) under overload. Writes to several partitions also took a round trip each.

## The sidecar

| Option | Result |
| --- | --- |
| Decide in the sidecar, and merge the actions' calls into shared frames | A gateway would see no priority, start or stage. Not built |
| **Map each ID to an SDK action, with frames of its own** | Chosen. Admission is the SDK's by construction |
| Run the actions of one connection in common rounds | Each would wait for the slowest, and new input for the whole round. Not built |
| **Run each action's commands as a segment, while the session reads on** | Chosen. Only the replies are ordered |

The SDK judges a refused action again after 100 ms. A pipeline could then run its second half alone, so the sidecar keeps the refusal.
Admitted actions have their own LRU, because an overload produces mostly refused ones.

## The packages

Each figure is from one run on CPUs that other work shared.

| Change | Before | After |
| --- | --- | --- |
| Node: corked `sendCommand` instead of an ioredis pipeline, CPU per 300 reads | 3.4 ms | 1.4 ms |
| Python: hiredis's encoder instead of that of `redis.asyncio`, the same | 1.9 ms | 1.2 ms |
| The Node change, in a burst | 235 actions/s, 604 broken | 604 actions/s, none broken |
| Storage: prefetch the fields of pipelined `HGET` and check the type once, Node's goodput | 503 and 604 actions/s | 649 |

The first Node run was limited by its own processes, where no server sees the queue. The packages still have no shedding of their own.

The guess that one program of 27 `HGET` would be cheaper than 27 gets was wrong. Each made three dependent cache lookups, in 30% of a storage node's CPU time.
The gain of the last row is within the noise of those runs. The [final runs](../docs/benchmarks.md#chat-backends) had quieter CPUs, and no arm without that change, which is not merged.
