# Order across partitions, and refused connection state

## The problem

The sidecar ran a pipeline's partitions concurrently, as twemproxy does. With `SET data n` and `SET ready n` in one
pipeline, readers saw `ready` ahead of `data`. Redis never shows that, and clients that pipeline automatically give an
application no sign that two of its commands have shared a pipeline.

## Writes

A write cannot be undone, so it must wait for every earlier command on another partition, and later ones must wait for it.
Consecutive commands on one partition still share a program. A write with an unknown outcome could apply at any later time,
so it is resolved before the connection's next command on any partition. The cost is that one shard without a majority
stops a connection that had a write in flight to it. Sending writes of the same shard together would save round trips, but
the sidecar does not know the shards.

## Reads

| Option | Rounds for n reads | Why not |
| --- | --- | --- |
| One read at a time | n | Slow |
| The loop of `MGET`, which wants one moment for all keys | 2 to 16 | Two hot keys can make it fail with `TRYAGAIN`, which a `GET` must not |
| **Finish the unchanged prefix, and the first changed read** | 2, plus 1 per key that changes meanwhile | Chosen |

The first two were not built. Order needs only non-decreasing moments. A read whose fingerprint equals that of an earlier
round held at the start of this round. The first changed read takes effect at its own, later moment, and the reads after it
need another round. So every round finishes a read. If all keys change all the time, repeating every remaining read would
be quadratic, so a round repeats only 8 times as many as the previous one finished.

The second round returns the values again. A read that returns only its fingerprint would save those bytes, but needs a
new program flag, and was not built.

## Cost

`redis-benchmark -r 10000 -d 100`, against two sidecars of one cluster of 3 storage nodes and 2 gateways, alternately. All
processes shared 3 cores of a machine with a load average of 50 to 100, so only the ratios mean something. Thousands of
commands per second, in three runs:

| Command | Connections | Pipeline | `connection` | `partition` |
| --- | --- | --- | --- | --- |
| `GET` | 16 | 1 | 11.9, 11.2, 13.4 | 12.3, 13.2, 11.2 |
| `GET` | 1 | 16 | 11.0, 11.1, 13.5 | 18.2, 17.9, 26.1 |
| `GET` | 16 | 16 | 56.6, 71.4, 59.5 | 81.2, 102.1, 79.4 |
| `SET` | 16 | 1 | 3.2, 3.0, 3.1 | 2.9, 2.6, 3.0 |
| `SET` | 1 | 16 | 0.57, 0.48, 0.48 | 3.7, 3.5, 3.5 |
| `SET` | 16 | 16 | 3.1, 4.1, 3.3 | 21.3, 22.1, 30.2 |

Without pipelining there is no difference. Pipelined reads keep 52 to 75% of their rate. Pipelined writes to random keys
are no faster than unpipelined ones, which is why the opt-out exists per connection: a bulk load can use it alone.

## Refused connection state

ioredis with `db: 1` only logs the error of `SELECT 1`, and then wrote to database 0. A refused `WATCH` was followed by a
transaction that committed. Adding a flag at each error would miss some, since a command can also be refused for its arity,
inside `MULTI` or before `AUTH`. So dispatch marks the state as refused before it runs the command, and only success removes the mark.

Two refusals deliberately fail nothing. `HELLO 4` is the protocol's negotiation, after which clients speak RESP2. `AUTH password`
without a configured password asks for the user that the connection already is, and ioredis continues after it as with Redis.
`CLIENT REPLY OFF` closes the connection: with error replies instead, the client would match them to later commands.

## One round for known keys

The run that precedes a round does not have to be this connection's, or recent. The sidecar keeps the fingerprints that it has received in a table of 2 MiB, and looks a program up before it sends the
round. Fingerprints are now compared across any length of time, and a restore brings old versions back, so they also cover the restore steps that the leader has applied.

`redis-benchmark -r 10000 -P 16` with 16 connections on 8 vCPUs, in thousands per second and three alternating runs. The second column also has the [new window](redis.md#frames-system-calls-and-memory):

| Command | Before | With the table | `partition` |
| --- | --- | --- | --- |
| `GET` | 85, 190, 202 | 217, 306, 325 | 310, 351, 393 |
| `SET` | 13.6, 11.7, 11.7 | 12.7, 12.2, 12.5 | 76, 79, 74 |

That table had one entry per slot. Of 10,000 keys, 4% then share a slot, so nearly every pipeline of 100 would still take two rounds. A bucket now has four entries.

On `flat` the hottest keys change during every round, so the table saves few rounds there. The lookahead went from 8 times the last round's progress to 4 times a moving mean of it.
With 120 actions outstanding, both together lowered the operations per command from 4.6 to 3.5. A repeated read still returns its value again.
Starting from the previous pipeline's lookahead, with a factor of 3, gave 2.8 operations per command but the same CPU per command, because the cost is in the rounds. The commit
"resp: start from the previous pipeline's lookahead" has that, and "resp: remove the carried lookahead, which saved operations but no CPU" removes it.

Ordered writes stayed 6 times slower than unordered ones until [prepared batches](#prepared-batches). One takes about 1.05 ms with 4 connections, which is the latency of a single SDK put.

## The wait on a shared connection

ioredis, node-redis and Lettuce put all callers of a process on one connection. At four times the rate of sequential writes for 15 s, p99 was 21 to 34 s with no
refusal: `--timeout` bounded a round trip, and the sidecar's own limit counts waiting connections, of which there was one.

The wait must be bounded for such callers, but a bulk load of any length must complete, and both are a socket full of commands.

| Rule | Why not |
| --- | --- |
| Refuse whatever has waited for `--timeout` | Fails every long bulk load |
| Exempt a backlog that starts with a large read | One burst of callers, or one large value, starts like that too |
| Use the kernel's timestamps or the socket's queue length | Both stop at the socket's buffer, which an overload fills within the limit |
| **Receive ahead, and refuse only while input keeps arriving** | Chosen |

The first three were rejected on paper. Once an input is 20 ms old, the session empties the socket every 20 ms into at most 16 MiB, which gives each part an arrival time. A bulk load
has then arrived at once, or has filled that memory. A program that generates one slowly keeps arriving too. We first told it from callers by blocks that end inside a command, but a generator can flush
whole lines. Now the limit applies only to a connection that has once sent a single command or a short input, as callers do. Python with its default buffer then loaded 150,000 commands
through `redis-cli --pipe`, at about 50,000 a second, with no error. With `python -u`, 62,000 were refused: a generator that flushes each command, is slower than about 10 MB/s and
still outruns the cluster cannot be told from callers. It must declare `KVGATE.CLIENTTIMEOUT 0`.

The refusal covers the whole backlog, because no command may overtake a refused write. The connection then starts again with an empty queue, so the cluster stays busy.

## Prepared batches

With one commit for each change of partition, a Node process got 300 to 1,000 writes a second, however large the cluster.

The order promises that whoever sees a write, through any interface, then sees the connection's earlier ones, and that no write applies after an earlier one was refused.
So a write may become visible only once all earlier ones are durable. Either it waits for them, or readers wait for it. We first concluded that nothing cheaper than the former existed.

| Design | Sequential commits for n writes on s shards | Verdict |
| --- | --- | --- |
| One write after another | n | About 1,000/s on one connection |
| Consecutive writes to one shard share an entry | n(1 - 1/s) | Computed: 9% faster with 12 shards, and under 1% with 120. Not built |
| Gateways or leaders sequence the writes | n | Saves a hop or two of each commit. Not built |
| Order by partition for libraries that share a connection | 1 | about 20,000/s in the table below, but it breaks the guarantee for exactly the clients that cannot see their pipelines |
| **Lock all partitions, decide, release** | 3 | 12,000 to 20,000/s there. Chosen |

The decision is the request record of the batch's first write, so recovery is the existing resolve, and a release is the ordinary write. No row changes in a new way.
A batch applies whole or not at all. Committing a prefix after a failed preparation would need that length in the decision, because a late duplicate can recreate a cancelled intent.
A preparation never waits for another, which excludes deadlocks, and a leader refuses it while other operations wait for the partition, which excludes starvation.

`redis-benchmark -t set -d 100` against 3 storage nodes, 2 gateways and a sidecar, all on 4 shared cores. Commands per second in three alternating runs, and the median CPU time of all processes per command:

| Connections | Pipeline | Keys | beb1449a | Batches | CPU µs, before and after |
| --- | --- | --- | --- | --- | --- |
| 1 | 16 | 100,000 | 660; 980; 1,210 | 3,100; 2,050; 3,600 | 1,360; 622 |
| 1 | 100 | 100,000 | 660; 1,060; 1,150 | 11,940; 4,080; 14,370 | 1,340; 231 |
| 1 | 1,000 | 100,000 | 1,020; 1,140; 1,310 | 20,080; 16,080; 20,340 | 1,225; 162 |
| 16 | 16 | 10,000 | 6,680; 7,960; 8,070 | 8,130; 7,030; 8,950 | 344; 420 |
| 16 | 16 | 100 | 7,350; 7,790; 7,340 | 6,770; 5,860; 6,790 | 368; 445 |
| 50 | 100 | 1,000,000 | 10,450; 11,870; 12,170 | 16,230; 15,450; 16,410 | 232; 228 |
| 50 | 100 | 1,000 | 9,060; 12,030; 13,670 | 8,340; 10,300; 10,520 | 224; 310 |
| 1 | 100 | 100,000, ordered by partition | 11,670; 18,750; 17,960 | 15,020; 20,340; 25,720 | 145; 151 |

The machine was shared, and the second run of the batches met a busy period. Where many connections write few keys, batches mostly fail and cost 10 to 20%. Those connections already
share commits with each other, so the gain for one connection decided.

On one connection in an open loop at four times the sequential rate, 2,700 `SET`/s for 15 s had no error and a p99 of 15 ms. With the bound on the wait alone, 60% were refused and p99 was 1.2 s.

With node-redis and rate-limiter-flexible, a request of a script, a `GET` and a `SET` had a p50 of 31 ms at 500 requests/s in one run, and 54 and 169 ms at 2,000 in two. Before, it was 3.1 s at 500.

What went wrong on the way:

- A batch's steps shared SDK frames with other connections' calls. If such a call waited for the batch's lock, the frame's response waited too, and both hung until recovery after 100 ms.
  With 16 connections on 100 keys that gave 2,100/s against 9,000/s before. Frames of their own raised it to 6,700/s, and recoveries fell from 656 to 0.
- The first backoff reset at every success, and the window doubled. With 50 connections on 1,000 keys, 62% of the batches failed, and the rate was 8,600/s against 16,200/s before. A failure now multiplies
  the pause by 8 and a success only halves it, which gave 15,300/s.
- A program of several commands can stop early, at a large reply. Its rest would run after the batch's later writes, so the preparation runs it once without effect, and the sidecar abandons a batch that would not finish.
- A model-run test found that a prepared script which loops over commands never reached the limit on Lua time, so recovery ran it again for ever and its partition stayed locked. It now commits an error after 1 s.
  The same test found that dropping a namespace left its intents, and that a late preparation in a dropped namespace depended on records which replicas delete at different times.

The costs: a write goes through the log twice, other clients can wait two commits for a key, and a fault can leave a whole batch with unknown outcomes instead of one write. A shard that loses its quorum between
the first two rounds also takes the batch's other partitions with it. A script or transaction ends the batch at its partition's second use, so a pipeline with one global rate limiter between all its writes is still sequential.

**Batches collapsed under load.** In `overload-redis-pooled`, shortened and on four cores, the servers spent 128 to 172 µs per call against beb1449a's 38 to 52. The goodput was 0.06 to 0.25 of the given rate against 1.8 to 3.0, and
82 to 95% of the actions broke. The likely mechanism is that batches lock the hot keys that every pipeline reads, and that each of 2,048 connections learns its backoff alone. A sidecar now starts a batch only beside at most four other round trips.
Two runs then had 34 and 48 µs, a goodput of 3.0 and 2.0, and 0.9% and 0 broken; beb1449a between them had 38 µs, 2.5 and 2.3%. No other threshold was tried. The rows above with 16 and 50 connections precede this rule, which gives up their gains and losses.
Many sidecars with few round trips each still batch, and were not measured.

A batch depends on request records, so it is atomic only while those are kept. If a shard is unavailable for over 24 hours between the decision and its release, both IDs have expired, and recovery
cancels a write whose successors may be visible. No client has had a reply for that write. Opaque IDs would prevent it, at the cost of a permanent record for every batched write.

## Where a batch and a pipeline end

A batch locks its partitions, and then takes effect at one moment. Other operations on them, through any interface, wait for about two commits, and take precedence over the next batch.
It can include reads, transactions and [scripts that run on a leader](../docs/redis-scripts.md#how-a-script-runs). It ends before `KVGATE.ONCE`, a watched transaction, a command above 64 KiB, and a
script or transaction whose partition it already has. A connection whose partitions other pipelines keep locking falls back to one round trip for each change of partition, as do all while more than four round trips of the sidecar are in progress, and until the cluster has entry version 5.

The protocol does not mark the end of a pipeline. The sidecar takes it to be all that arrives before the failure is answered, and all that follows without
a pause. Next to a part of 4 KiB or more, a pause is 25 ms without input, and shorter gaps may add up to 100 ms. The refusal of such a part waits that long. For an order that holds through any pause of the
sender, wait for the reply of the earlier write, or use a transaction.

If such a client closes a connection without reading all replies, as when the sidecar or the client itself has stalled, the sidecar does not run the resend. Its commands get
`OUTCOMEUNKNOWN` without a request ID, so read their keys. A pipeline of 4 KiB or more then ends with a line that is not valid RESP, and the client reconnects.
A resend is the next pipeline within a minute from the same host that has the same first write without a request ID, and the same 256 bytes after it. If the client had waited for 80% of its timeout, so is every
such pipeline for one more timeout, which can refuse another caller's identical write.

## Exact rules that the manual leaves out

A batch [locks its partitions](../docs/architecture.md#ordered-redis-writes), so other operations on them wait for about two commits. The sidecar uses no batch for fewer than five
changes of partition, under contention or high load, or before the cluster has entry version 5. `KVGATE.ONCE`, a watched transaction and a command above 64 KiB end a batch.

- A batch applies all of its writes or none, unless an outage of over 24 hours begins during it.
- After an unknown outcome, the sidecar resolves that write before the connection's next command, so it cannot apply later. Until it can, those commands get `UNAVAILABLE`.
- If a command is refused, times out, has an unknown outcome or is `FENCED`, the rest of its pipeline on that partition is refused too. If it was a write,
  so is the rest on other partitions. `KVGATE.LOOKUP` and `KVGATE.RESOLVE` still run.

With `--ordering=partition`, the last two rules affect only the failed command's partition.

The protocol does not mark the end of a pipeline, so the sidecar ends it at the first pause in the input after it has answered the failure. For an order that holds through any pause of the
sender, wait for the reply of the earlier write, or use a transaction. Callers that share a connection, as with ioredis, node-redis or Lettuce, form one pipeline and are refused together, unless they name [actions](../docs/redis.md#actions).
