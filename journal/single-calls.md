# Single SDK calls

## The problem

Ordinary code makes single calls from many goroutines. The workload `service` sent 57 frames per action and `chat` with
`submission: calls` 40, where a `Batch` sends 12. A frame costs the gateway and the storage nodes far more than a call does, so the
frames limit the capacity of the whole cluster. The client's profile showed the causes:

| Cause | Evidence | Change |
| --- | --- | --- |
| The first call of every stage left alone, since its lane was idle | One extra frame per stage | Once an action has made concurrent calls, a call on an idle lane also yields |
| A group left after 4 yields without growth, which in an idle process is about a microsecond | Stages split into several frames | It leaves after 20 µs without growth |
| Every scan had a frame | 3 frames per action | A scan of up to 100 items is merged, and counts as its limit |
| A goroutine that writes falls behind the others, and then sends each of its remaining reads alone | `service` has 14 writes per action, and 17 frames more than `calls` | See below |
| Every call made a channel and selected on the action's shared context | `selectgo` was 7 to 12% of the profile | The call that opens a group watches the context for all that share it. The others wait on a `sync.WaitGroup` inside their one allocation |
| Every frame registered with `context.AfterFunc` to learn of `Close` | 5% on `service` | A slice of running executions. The group, the execution and its first attempt are one allocation |

The remaining allocation of a call holds its operation and its state. A late answer to a hedge may use that state after the call
has returned, so pooling it would need a reference count. All allocation together was 8% of the profile, and that was not built.

## Waves

A goroutine that has fallen behind rejoins the others only if its next call waits for the action's unanswered frame. That
costs up to a round trip, which is wrong on an idle cluster and right on a busy one, where fewer frames shorten every queue.

The client cannot tell the cluster's load from its own, which may be one action per second. The gateway's queue delay misses a
busy storage node. So the client estimates queueing as TCP Vegas does, from the mean latency of its frames of reads less the
lowest. Below 1 ms it holds nothing. Above, it holds a call for at most twice the estimate, so a frame that is stuck does not hold others
for long. A call that has only just missed a frame is not held, because it would double the latency of its stage.

The opener of a group sends it. Earlier, the response's callback sent a held group at once, before the callers that it woke had
joined, which kept the two sets apart for good.

The commit "client: gather an action's calls in waves, with experiment switches" has every variant behind an environment variable.

## Measurements

On 32 idle vCPUs, shared by the cluster and the generator, with 600 users. Each row is one run of 2 s at a fixed rate, so no capacity was measured.
CPU is in µs per call.

| Workload, actions/s | Variant | Frames | p50, p99 in ms | Server CPU | Client CPU |
| --- | --- | --- | --- | --- | --- |
| `service`, 50 | Before, two runs | 87, 93 | 18, 32; 19, 49 | 277, 275 | 55, 56 |
| | **Chosen** | 50 | 18, 39 | 232 | 41 |
| | Quiet time 60 µs | 50 | 18, 48 | 225 | 42 |
| | The same, holding from 0.3 ms of queueing | 32 | 20, 45 | 181 | 32 |
| `service`, 1,000 | Before | 66 | 134, 301 | 59 | 32 |
| | Never holding | 66 | 73, 171 | 60 | 29 |
| | **Chosen** | 27 | 47, 113 | 57 | 25 |
| | Holding from 0.3 ms | 26 | 40, 90 | 58 | 24 |
| | The same, quiet time 60 µs | 23 | 49, 112 | 58 | 26 |
| | Holding near misses too, for 6 times the estimate | 25 | 44, 110 | 59 | 25 |
| | Reads and writes in one frame | 19 | 38, 89 | 56 | 22 |
| | `chat` as batches on the same fleet | 12 | 22, 55 | 55 | 9 |
| `chat` as calls, 50 | Before | 62 | 23, 33 | 142 | 36 |
| | **Chosen** | 28 | 19, 24 | 117 | 29 |
| `chat` as calls, 1,500 | Before | 44 | 108, 227 | 33 | 24 |
| | **Chosen** | 25 | 50, 84 | 31 | 22 |
| | Quiet time 60 µs, holding from 0.3 ms | 22 | 50, 84 | 31 | 24 |
| `chat` as calls, 2,000 | Before | 39 | 167, failures | 28 | 18 |
| | **Chosen** | 27 | 97, 146 | 23 | 19 |
| | Quiet time 60 µs | 24 | 83, 134 | 23 | 21 |
| `chat` as batches, 2,000 | Before | 12 | 28, 49 | 28 | 6.3 |
| | **Chosen** | 12 | 26, 39 | 28 | 6.1 |

Holding from 0.3 ms engages on an idle cluster and costs latency there. One frame for reads and writes is the cheapest, but a read would wait for
another shard's fsync or election. Batches met the p99 of 100 ms at 3,000 actions/s on `chat` and at 1,800 on the fleet of `service`. Single
calls missed it at 2,000 and 1,000, so they reach at most two thirds of that capacity, where the target is 85%.

The frames fell by half, and the client's CPU much less. It remains 3 times a batch's. On 6 cores, creating, parking and waking goroutines and growing their
stacks were about 30% of the profile before the change. The yields of openers may cost more on 32 cores, which was not profiled.

## Batch

In a client process with one CPU, the SDK was about half of the profile. System calls were 21% of the process, and no function of the SDK
exceeded 2.2% by itself. The changes above take a batch from 27 allocations to 23, counting those of the mock gateway in
`BenchmarkActionAsBatch`. No larger item was found.
