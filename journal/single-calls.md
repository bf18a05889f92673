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

## Waves

A goroutine that has fallen behind rejoins the others only if its next call waits for the action's unanswered frame. That
costs up to a round trip, which is wrong on an idle cluster and right on a busy one, where fewer frames shorten every queue.

The client cannot tell the cluster's load from its own, which may be one action per second. The gateway's queue delay misses a
busy storage node. So the client estimates queueing as TCP Vegas does, from the mean latency of its frames of reads less the
lowest. Below 1 ms it holds nothing. Above, it holds a call for at most twice the estimate, so a frame that is stuck does not hold others
for long. A call that has only just missed a frame is not held, because it would double the latency of its stage.

Later, a narrower rule [let such a goroutine rejoin on an idle cluster too](fewer-frames.md#rejoining-after-a-write).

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

## Gathering from the last response

Separate runs on an 8-vCPU virtual machine differed by up to 60%, which hid every effect below. So the variants took turns on one cluster: each generator
offered load for 0.9 s in its own second, 10 to 20 times. Repeated comparisons then agreed to about 3%. "Saturated" means 30 outstanding actions for `service`,
on 6 storage nodes, and 50 or 120 for `chat`, on 3. All had 4 gateways and 300 users. Compare figures only within a row.

A log of frame sizes showed one pattern: a single call, and the rest of its stage 100 to 200 µs later. Waking a goroutine wakes a thread. On a busy machine
that thread preempts its waker, runs one caller, and then yields for 20 µs on the CPU that the others need. No quiet time fixes that, but the SDK knows whom it has woken.
The calls that one response finishes are a `wakeGroup`, and the next opener parks until all of them have resumed.

| Change | Workload | Frames | Client µs per call | Actions/s | Verdict |
| --- | --- | --- | --- | --- | --- |
| The opener waits for the wake group, whose callers wake each other in turn | `service` | 23.8 to 18.9 | 13.1 to 12.3 | 251 to 270 | Kept |
| Waking them all at once instead | `service` | 18.9 to 17.7; 18.6 to 17.7 | 12.3 to 11.7; 12.7 to 12.6 | 270 to 288; 278 to 277 | Not kept, because most clients are nearly idle |
| | `chat` as calls, 50 actions/s | 16.6 to 21.1 | 14.7 to 18.6 | | |
| The first three calls of an action yield too | `service` | 20.1 to 18.9 | 12.5 to 12.3 | 270 to 270 | Kept, while frames queue |
| Pooled calls, reused only if no attempt is unanswered | `service` | | 12.5 to 12.3 | 267 to 270 | Kept, for less garbage |
| A busy client waits for half as many calls as the wake group had | `chat` as calls | 21.0 to 16.6 | | 1.01 to 1.07 times the old SDK | Kept |
| Sleeping 50 µs instead of yielding, when busy | `chat` as calls | 16.6 to 15.5 | 8.2 to 7.6 | 688 to 707 | Not kept: an idle process sleeps for 1 ms |
| Waiting until every caller has called again | `service` | 18.6 to 18.6 | 12.7 to 12.9 | 278 to 271 | Not kept |
| `sched_yield` between yields | `chat` as calls | 21.0 to 19.1 | 9.5 to 9.5 | 578 to 562 | Not kept |
| The other lane's calls count as growth | `chat` as calls | 16.7 to 16.5 | 8.1 to 8.1 | 890 to 888 | Kept |
| Parking outside the large stack frames | `chat` as calls | | 8.1 to 7.8 | 888 to 906 | Kept |
| Timing the sequence of wake-ups from the first resumption | `chat` as calls | 16.7 to 17.3 | 8.7 to 9.0 | 747 to 750 | Not kept |
| The read frame and the write frame in one system call, to one gateway | `chat` as calls; `service` | | 7.8 to 7.7; 12.8 to 12.8 | 906 to 906; 306 to 302 | Not kept |
| Reads and writes in one frame | `chat` as calls; `service` | 16.6 to 13.3; 18.6 to 13.1 | 8.2 to 7.5; 12.9 to 11.9 | 688 to 744; 271 to 289 | Not kept: reads wait for writes |

"client: wake an action's callers in sequence, with experiment switches" has the first variants, and "client: pool single calls, and gather an action's next frame from
the callers of its last" removes the rejected ones. The later experiments were built in a scratch copy. A frame with an early answer for its reads was not built, since sharing the
request's system calls gained nothing.

The first version could deadlock, which a review found. If a full group was answered while its opener was still gathering calls, the opener waited for its own wake group.
`TestOpenerOfAnAnsweredGroupDoesNotWaitForItself` reproduces it in 20 ms.

Other shapes of action showed what the first version cost. These are medians of three runs against a mock gateway that answers at once, in ms and frames per action:

| Action | Old SDK | In sequence for 200 µs | For 50 µs plus 6 per caller, and no early yields when idle (chosen) |
| --- | --- | --- | --- |
| 5 sequential calls | 0.30, 5 | 0.40, 5 | 0.29, 5 |
| 30 goroutines of 10 calls | 1.7, 14 | 1.0, 12 | 1.2, 14 |
| The same with 20 µs of work after each call | 2.9, 48 | 5.3, 19 | 4.3, 20 |
| With 300 µs | 14.5, 106 | 16.2, 50 | 16.1, 50 |

So callers that compute between calls still lose about 0.15 ms per round, and send half the frames or fewer. The chosen rule raised the frames of unloaded `service` from 27.5 to 30.9, and changed nothing at saturation.
Holding is still useful: without it, `service` at 350 actions/s took 30 frames instead of 20, and its p50 was 39 ms instead of 33.

Fewer frames gained less than we expected, because the frames that went were small and reached one storage node each. Goroutines are the larger cost.
A control that starts a goroutine for each call and only parks it, while one `Batch` does the work, bounds what any SDK can reach:

| Saturated `chat` | Frames | Client µs per call | Server µs per call | Actions/s |
| --- | --- | --- | --- | --- |
| Batches | 12.2 | 2.8 | 13.4 | 1,215 |
| The control | 12.2 | 5.0 | 13.5 | 1,086, or 89% |
| Single calls | 16.6 | 7.8 | 15.0 | 906, or 75% |

The rest is flat. Scheduling is 17% of the client, parking and waking 12%, sending 6% and stack growth 5%, and no function of the SDK exceeds 2.4% by itself.

## What limits `service`

Saturated, with one property of the workload removed at a time:

| Variant | Actions/s | Server µs per call | Client µs per call |
| --- | --- | --- | --- |
| `service` | 275 | 53.2 | 13.5 |
| 4 tenants and clients instead of 400 | 300 | 49.4 | 11.1 |
| No reads of the flags | 288 | 50.2 | 13.3 |
| Each stage as a `Batch` | 322 | 49.2 | 7.1 |

So single calls reach 85% of batches on this fleet, and neither the tenants nor the hot partition is the bottleneck. Most of the cost is on the storage nodes, where a frame
reaches most of the six and each of them batches little. They took 37% of the machine, the generator 16% and the gateways 12%. The CPUs were a quarter idle while about 20 threads were runnable.
On a later build, `SCHED_BATCH` for all processes gained 3% and pinning the roles 2%, and `GOMAXPROCS=2` lost 6%. Kernel time slices of 100 and 400 µs gained nothing.

## The client's share of a batch

Unloaded, a stage of `chat` spends about 150 µs in the client process, which is 1.8 ms per action. The medians come from timestamps in a scratch build, on a shared machine:

| Step | µs |
| --- | --- |
| From the kernel's receive timestamp until the read returns | 49 |
| Decoding the response and finishing the execution | 16 |
| Waking the caller | 17 |
| Converting the results | 3 |
| The generator's checks and next stage | 21 |
| Validating, balancing and encoding | 16 |
| The system call that sends | 24 |

There is no hand-off to a writer. Only the wake-up is overhead: it takes 5 µs with one processor, so a caller that read its own response would save 0.15 ms per action. That was not built.

| Change | Of | Effect | Verdict |
| --- | --- | --- | --- |
| A timerfd ends the poller's wait, which is in whole milliseconds, at the next arrival | Generator | The median action starts 0.13 ms late instead of 0.51 | Kept. It is no gain of the product, and it favors today's kvbench over an older one |
| The same for every arrival | Generator | 2.5 to 2.7 µs per call, saturated | Only for gaps of 1 ms or more |
| One timer per client, a pooled request, and one allocation for the sort keys of a page | SDK | 2.49 to 2.44 µs saturated, 5.65 to 5.76 at 300 actions/s, 8.8 to 8.4 at 50. The timer alone: 2.90 to 2.91 | Kept for fewer allocations, but all of it is within the noise |
| The same gateway for all frames within 0.1, 0.5 or 3 ms | SDK | 1,503 to 1,541, 1,499 and 1,568 actions/s | Not kept |
| Huge pages for the heap | Generator | 2.44 to 2.42 µs | Not kept |
| `GOMAXPROCS=2` on 8 vCPUs | Generator | 3.0 to 2.5 µs, but 1,077 to 1,030 actions/s | Not kept |
| `GOGC=800` | Generator | 3.0 to 3.7 µs | Not kept |

At saturation the scheduler is 22% of the process, system calls for frames 15%, and the generator and checker 14%.

## Capacity on 8 vCPUs

Commit 6dbd658 against release 8f21311. The release has no `service`, so today's workload, checker and load packages were built against its SDK in a scratch copy, and drove its servers.
Both generators of that comparison were built without cgo. `service` had 400 tenants, 6 storage nodes and 4 gateways, and `chat` 3 storage nodes. All had 1,000 users.
The search took steps of 3 s and confirmed a rate for only 10 s. Each row is four searches in sequence, in actions/s, and none had a wrong answer.

| Machine | Steal time, s | `service`, release | `service` | Ratio | `chat` as batches | `chat` as calls | Ratio |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Target | | | | 3 | | | 85% |
| B | 22 | 144 | 476 | 3.3 | 1,121 | 670 | 60% |
| B | 29 | 150 | 552 | 3.7 | 1,189 | 711 | 60% |
| B | 81 | 109 | 386 | 3.5 | 1,205 | 640 | 53% |
| A | 48 | 107 | 613 | 5.7 | 1,384 | 968 | 70% |
| A | 80 | 233 | 276 | 1.2 | 1,330 | 745 | 56% |
| A | 36 | 144 | 447 | 3.1 | 1,420 | 784 | 55% |

The median ratio of `service` is 3.4, but the searches are noisy. In three rows the release failed its first step, of 150 actions/s, which caps its result. The best runs of the two builds differ by 2.6 times.

At capacity, `service` took 21 to 26 frames per action, 22 to 43 server µs per call and 9 to 14 client µs. The release took 68 to 78 frames, 67 to 109 µs and 16 to 27 µs.
`chat` as calls took 17 to 18 frames and 8 to 11 client µs, against 2.9 to 3.7 µs for batches.

Much of the gain on `service` comes from the servers. Two earlier pairs had nearly the same SDK and the servers of commit 1f3ddb6. They gave 224 and 238 actions/s against the release's 159 and 126.

## The rules for merging calls

Concurrent `Get`, `Put`, `Append`, `Delete` and `Increment` calls, and scans of up to 100 items, share frames automatically. They must have the
same namespace and action, deadlines within an eighth of each other, and at most 32 KiB each. Reads never share a frame with writes.
Outside an action, deletes share none with writes that add data, so full disks do not refuse them.
A frame is answered as a whole, so its calls wait for the slowest. Cancelling one call does not affect those of other contexts.

Concurrent calls leave together, once none has joined them for 20 µs. Within an action, they also wait until the goroutines that its last response woke have run.
A lone call is sent at once, except that the first three of an action wait those 20 µs while the cluster is busy. A call waits longer in four cases:

- Eight frames of its kind are unanswered and not yet overdue.
- Its goroutine has fallen behind the rest of its action, usually by waiting for a write. Its next read waits for the others' unanswered reads, for at most
  a typical read's latency, and it shares their frames from then on.
- The cluster is busy, and its action has an unanswered frame of the same kind. The call then leaves with the next calls of that frame's
  goroutines, which saves frames. The cluster counts as busy when recent reads took at least 1 ms longer than the fastest, and the wait is at most twice that excess.
- The cluster is busy, and the action has made fewer than half as many calls as its last response answered. The wait is at most a quarter of that excess, or 1 ms in an idle process.
