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

## Batch

In a client process with one CPU, the SDK was about half of the profile. System calls were 21% of the process, and no function of the SDK
exceeded 2.2% by itself. The changes above take a batch from 27 allocations to 23, counting those of the mock gateway in
`BenchmarkActionAsBatch`. No larger item was found.
