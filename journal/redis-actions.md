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
The gain of the last row is within the noise of those runs. That prefetch is commit 71dddde, and c316980 replaced it.

## Backends written from the docs alone

A Python and a Node backend were written from the README and the guides, without reading the product's source or the examples. Each action made about 300 calls:
a rate limiter, a session, a history list and 10 stages of 30 fields. A checker compared every response with a model, and every user's history and counter at the end.
It ran 10 users, then 1,500 at once, then killed a storage node, then returned to 10, for 5 s each. The storage nodes and gateways shared one vCPU.

| Finding | Fix |
| --- | --- |
| The guide named `set`, `expire` and `hset` without their arguments | It has the signatures |
| In Node, the guess `set(key, value, "EX", 1800)` stored a session without a TTL and reported success. `expire(key, 60, "NX")` likewise dropped its option, so a rate limit would never reset under steady traffic | Both throw a `TypeError`, as do `{ EX: 1800 }` and `hset(key, field, value)` |

The Python guesses were right. No run had a wrong response, a lost write or a repeated one.

| Code | Backend | Succeeded in the burst | With a node killed | Failures other than a first-stage refusal |
| --- | --- | --- | --- | --- |
| Before the changes below | Python | 1,009 | 2,416 | In the burst: 56 refusals and 111 unknown outcomes at the last stage, and 52 timeouts |
| | Node | 1,207 | 1,891 | None at the last stage; the checker did not tell the earlier stages apart |
| After them, two runs | Python | 1,722 and 1,606 | 2,417 and 3,126 | None |
| | Node | 1,536 and 2,650 | 2,597 and 3,489 | None |

The first Python run's actions took up to their whole deadline of 2 s. Its cause was not isolated: admission control also changed between the two sets, and so did the placement of the sidecar.

## Reads of several rows

With the first prefetch, cached Redis reads still took 17.6% of the servers' CPU time in a burst, and the SDK's gets 5.4%. The SDK's gets load their partition after a miss and are then
looked up under one lock. A Redis program looked up each field in the cache of single rows, and `LRANGE` missed after every push, because a commit adds no row to that cache.

The shares below are from `perf` over the burst of `test/chat`, one run each. They vary much less than goodput does.

| Change | Measure | Before | After |
| --- | --- | --- | --- |
| One lookup for up to 32 fields, strings or elements, a load of the partition after a miss, and one validation of a repeated command and key | Cached reads, share of the servers' CPU | 17.6% | 9.4 to 11.0% |
| | Reads that missed the caches | 4.2% | 2.2 to 4.4% |
| | Of the first row, decoding programs | 2.7% | 1.5 to 1.6% |
| Reuse the goroutines of segments | Stack growth, share of the sidecar's CPU | 7.0 to 8.1% | 0.2%, plus 1.3% for the pool |
| Python: no `CLIENT SETINFO`, for which redis-py parses its package metadata on every connection | CPU per new connection, three runs | 0.90 to 0.98 ms | 0.28 to 0.31 ms |

- The type check still reads the list header, once per program and key instead of once per command. It cannot be dropped, because a list hides the fields that other interfaces write under its key.
- A first version let the store keep the machine's sort keys. A command that fails with `WRONGTYPE` leaves its row untaken, and a later command then overwrote the key of that row,
  which could have returned another field's value. The store now copies the keys.
- Merging `HGET` into `HMGET` in the packages was not built, since batching belongs in the sidecar.

What remains is mostly batching. Through six backend processes the stages reach the servers spread out, so system calls take 26 to 29% of the servers' CPU, against 17 to 23% with the SDK
in one process. The Go backend, which has no sidecar, loses about as much goodput. In one run the first 500 ms of the burst finished 288 actions with the SDK, 50 with Python and 28 with Node.

## Goodput

Actions per second at an offered 2,000, in the order of the runs. The machine's load average was 24 to 37 on 32 vCPUs. No action was broken in any run.
"Without" is the same commit without the first prefetch and the two server changes above.

| Client | The three rounds of the [table](benchmark-history.md#chat-backends) | Six more rounds | Their action p99 at 150 actions/s, median |
| --- | --- | --- | --- |
| Go SDK | 551, 618, 672 | 592, 559, 994, 538, 516, 577 | 60 ms |
| Go backend | 516, 508, 743 | | |
| Python | 520, 659, 548 | 589, 523, 545, 451, 379, 619 | 66 ms |
| Python, without | | 434, 654, 414, 433, 444, 409 | 595 ms |
| Node | 543, 544, 576 | 599, 717, 595, 632, 544, 449 | 82 ms |
| Node, without | | 546, 598, 509, 384, 369, 329 | 397 ms |

Earlier single rounds of the first change alone gave Python 0.81 and Node 0.69 of the SDK's 1,058 actions/s, under `perf`.

Three further rounds at 493fe20, with a load average of 10 to 22, gave the SDK 493, 506 and 416, Python 500, 466 and 410, Node 425, 413 and 328, and the Go backend 395, 414 and 346.
So Node had 0.79 to 0.86 of the SDK's goodput there, and the Go backend, which uses the SDK itself, 0.80 to 0.83. No action was broken.

## Actions of 60 rounds

`overload-redis-actions` on 10 vCPUs broke 98 to 99% of its actions in three runs, while the host withheld a fifth of the CPU time. On a quiet host it broke 88 to 92% at `--rate 61`,
where the burst only just exceeds the real capacity. The wrong guess was a regression from [the shared client controller](client-overload.md); the earlier build did the same.

Ordered pipelines make such an action about 60 sequential requests. A trace showed a storage node that held its writes at 34 ms, near its limit of 1/64 of the timeout. So one resource
was allowed the whole timeout, and hardly anything was shed. Gateways already lowered their limit by the number of waits. Storage nodes now use the same function, which changes nothing up to 24 stages.

| Side by side, one seed for each rate | Broken | Goodput over the given capacity |
| --- | --- | --- |
| `--rate 61`, before | 88% | 0.39 |
| After, two clusters | 8%, 24% | 2.26, 1.96 |
| `--rate 150`, before | 0 | 1.22 |
| After, two clusters | 0, 0 | 1.18, 1.20 |

**That still misses 1%.** In those two runs the actions of the burst's first 3 s broke. A traced run on a contended host broke 50%: the node's stage count was 25 when shedding began, because
the burst's actions had not sent their later requests yet, and a usual delay of 9 ms then kept the target at 21 ms. Freezing the count during a surge, and a target from each
request's remaining time, were not tried.

## The CPU time of a stage

On a nearly idle cluster, a chat action of 12 stages cost 3.4 ms in the Python backend or 4.5 ms in Node, 2.1 to 2.4 ms in the sidecar, 1.7 ms in the gateways and 4.8 to 5.0 ms in storage (`TestMeasureBackends` at 80 actions/s, one run).
In the sidecar, the scheduler took 31% of that, writes to sockets 19%, and parsing and dispatch 10%. Running an action's last segment on the session's goroutine would save one hand-off, but would delay the next action of a shared connection, so it was not built.

The packages alone, with 8 concurrent callers, in CPU ms per action and alternating runs on shared cores:

| Package | Change | Before | After |
| --- | --- | --- | --- |
| Node | One write and one ioredis `Command` for a stage. A `writev` of 31 strings, and the `Command` objects, took about half of the time | 2.89, 2.74, 2.99 | 2.23, 2.21, 2.19 |
| Python | Replies that hiredis has already received skip `read_response` | 2.10 to 3.14, median 2.42 of 9 | 1.85 to 2.67, median 2.21 |

What remains in Python is spread over the objects of each call, redis-py's pool and the event loop, with no function above 7%. A command that returns a stage's replies as one array would save about as much again, but a new package would then need a new sidecar.

## Shared frames, and a limit for small clusters

On four cores, `overload-redis-actions` kept a p50 of 1.2 to 1.9 s for a minute after its burst, with nothing refused. A slower round lets more keys change before the next, so ordered reads need more rounds, which slows them
further. The sidecar let that last, because 128 pipelines may always wait, and at 40 actions/s those take longer than their deadline.

Two changes followed. Admitted actions with the default priority now share frames, which reverses the first row of [the table above](#the-sidecar) for every request but an action's first. Their cost per call then falls as the
queue grows. And the part of a named action's wait beyond an eighth of the timeout counts from 8 waiting pipelines on.

The runs had a burst of 10 s and 3 gateways, on four cores of a machine whose other load varied, so only the rows of one group are comparable. The goodput is relative to the given rate, not to a searched capacity.

| Rate | Variant | Goodput | Broken | Timeouts | Recovery, s |
| --- | --- | --- | --- | --- | --- |
| 45 | Neither | 0.62 | 37% | 7.6% | 1.25 |
| | Shared frames alone | 0.08 | 95% | 32% | 3 |
| | Shared frames, and the whole wait counts | 1.06 | 0 | 0 | 0.25 |
| 45, load average 75 | Both; the baseline was overloaded already | 0.27 | 61% | 8.7% | None |
| 35, load average 60 | beb1449a | 1.05; 1.11 | 30%; 31% | 9%; 10% | 0.75; 1 |
| | Both | 0.85; 0.79 | 6.6%; 0 | 1.2%; 0 | 0.75; 0.5 |
| 35 | The limit alone | 1.65; 1.17; 1.21 | 0 | 0 | 0.5; 8; 0.5 |
| | Both | 1.98; 2.07; 1.76 | 0; 0.14%; 0 | 0; 0.06%; 0 | 0.25; 0.5; 6.25 |

- **Shared frames need the limit.** The likely reason is that storage nodes then no longer see how many requests an action makes, which lowered their own limit.
- **Counting the whole wait was wrong,** although it was best on four cores. On 32 quiet vCPUs at `--rate 632`, with under 1 s of steal time, it refused a quarter to two thirds of the baseline in all three runs, with a goodput of 0.20, 0.42 and 0.37.
  A pipeline takes over 100 ms there at its usual load. `TestSlowNamedActionsAreNotShedWithoutQueue` has that case. The final rule has not run on 32 vCPUs.
- **The unnamed scenarios missed on that host,** in one run each. Their baselines had a p50 of 0.3 to 0.7 s, and beb1449a did not run beside them. Runs on four cores then found a regression from [prepared batches](redis-ordering.md#prepared-batches). The figures up to the last table precede its fix.

| Scenario | Goodput | Broken | Timeouts | Refusal p99, ms | Recovery, s |
| --- | --- | --- | --- | --- | --- |
| `overload-redis --rate 632` | 0.72 | 3.5% | 0.4% | 31 | None: the baseline had refusals |
| `overload-redis-pooled --rate 632` | 0.74 | 2.2% | 0 | 29 | 0.25 |
| `overload-starved-sidecar --rate 400` | 0.56 | 20% | 2.3% | 65 | 0.25 |

With that fix, a burst of 5 s of named actions at rate 70 on four cores, in two alternating runs that were too short to show a recovery:

| Build | Goodput | Broken | Server CPU per call, µs | Refusal p99, ms |
| --- | --- | --- | --- | --- |
| beb1449a | 1.03; 1.23 | 0.3%; 0 | 75; 67 | 9; 14 |
| This one | 1.87; 2.71 | 0; 0 | 49; 36 | 23; 8 |

## Running a stage again

Once a write's outcome is unknown, it stays so until a run succeeds or fails with `FENCED`, `IDCONFLICT`, `IDEXPIRED`, `RESULTEXPIRED` or `WRONGTYPE`.
Any other error, such as `NOSCRIPT`, appears in the message of the `OutcomeUnknownError`. Resolve the ID in that case. A write that has run and failed gives the same error in every run.
A `resolve` that is refused or gets no answer also raises `OutcomeUnknownError`, with the same request ID.

After a call is refused, times out, has an unknown outcome or is `FENCED`, the later writes on its partition are not sent, and raise a `RefusedError` or a `DeadlineExceededError`.
Another run of the stage leaves out the writes that have applied, and a single write with a `CommandError`, because a script can write before it fails.
It does send one again after `NOSCRIPT`, `NOAUTH`, `WRONGPASS`, `NOPERM`, `FENCED`, `IDCONFLICT`, `READONLY`, `ERR namespace_not_found`, `ERR invalid_argument` or a rejected action.
A script's own error should therefore start with none of the sidecar's codes, except for a plain `ERR`, and should not be `ERR max number of clients reached`.
A read keeps its result if a write follows it on its partition, and so does an error once that write may have applied.
An error describes the runs of its own stage. To learn the outcome of an earlier stage with the same saved request ID, run the transaction until it succeeds, or resolve the ID.
