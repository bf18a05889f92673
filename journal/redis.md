# The Redis sidecar

Services in other languages need the SDK's routing, batching and retries, and every language has a Redis client. The
commands must keep Redis's meaning and kvgate's promises, and the sidecar should serve twice the calls of twemproxy.

All timings here are from 20 cores of a machine whose load average was between 25 and 150. They show direction only.

## Where commands run

| Option | Why not |
| --- | --- |
| Compose gets, puts and conditions in the sidecar | `SET` must remove a hash, `HSET` must check the type and inherit the TTL, and `APPEND` reads. Each would be a compare-and-swap loop, which starves on a hot key |
| Add typed operations for each of those | About a dozen new options, and `MULTI` would still need reads in an atomic batch |
| **Send the encoded commands to the state machine** | Chosen. A command, a transaction or a partition's share of a pipeline is one operation with one request record |

The first two were not built. The cost of the third is that the meaning of a command is part of the log's format.

A 30-byte command can return or rewrite 4 MiB, so a request's size no longer bounds the work of applying it: 1,000 `GETEX`
would have put 4 GB of records in one Pebble batch. Each request therefore has a work budget that counts only live rows, and
the writes past it are skipped, without a record, and sent again. The first write of each shard always runs, so a pipeline of 60
`GETDEL` of 4 MiB values over 48 shards still got `OUTCOMEUNKNOWN` for most of them. That is stated as a limit.

## Layout

A header row per key would make `TYPE`, `HLEN` and `EXPIRE` constant time, but a partition written through the SDK would
have none, and the point of the sidecar is that all languages share data. So a hash is exactly a partition, and every
field carries the expiry time. With 100,000 fields `HLEN` took 16 ms, `EXPIRE` 303 ms and `DEL` right after it 262 ms. A `GET` of
an absent key and an `HSET` of a new field cost a seek.

A write's scan cannot stop after some number of dead keys, as a scan page does, because replicas hold different ones.
At first, a write that passed over 4,096 of them without finding a live row deleted the range. One live row defeated that; see
[dead rows](dead-rows.md).

## Several keys

Proxies split `MSET` and `DEL` silently. That is a weaker meaning, so it is an option and the default is `CROSSSLOT`. A
real commit protocol across shards would make every SDK read check for intents. [Ordered pipelines](redis-ordering.md#prepared-batches) later added those, so an atomic `MSET` could now be built on them.

`MGET` is too common to refuse, and independent reads are wrong even without atomic writes: after `SET a` and then `SET b`,
they can return only the second. The sidecar reads until two reads agree. Equal values or versions are not enough, since an
absent key can be created and deleted in between, so a read of an absent row also reports a count of removals in its
cache stripe. Three reads tolerate one partition that always changes. Against two counters that 10 connections incremented
without pause, 200 `MGET` of both got no `TRYAGAIN`.

The first test of this ran a writer against a real cluster, and passed with the second read removed: two durable writes
rarely fit between the reads of one frame. The present test applies the writes between the reads itself. It fails without
the second read, and without the removal count.

Keyv and Django's cache send their batches as `MULTI`, and Keyv hides the `CROSSSLOT`. Letting `split` cover transactions would have taken atomicity from the
users of `split` who rely on it, so `split-transactions` is a third mode. A `WATCH` or a request ID shows that the client does need atomicity, and is never split.
A failed partition gives its error to its own commands. One `PARTIAL` for the whole `EXEC` would have hidden which of them applied.

## Order in a pipeline

This is about one partition; [order across partitions](redis-ordering.md) came later.

The SDK's ordered batch lets a re-sent read see later writes, which Redis clients would notice. One command per key and
round trip would make a pipeline of 100 `INCR` take 100 fsyncs. So a partition's commands become one program. Reads among writes then
end up in the request record, for a day, so a program stops before a read that takes its replies past a size. On `flat`:

| Size | Commands per frame, of 100 per pipeline |
| --- | --- |
| 2 KiB | 73 |
| **4 KiB** | 99.9 |

The first guess for those extra frames was that the read buffer shrank between pipelines and cut them in two. It could, and it
now keeps up to 64 KiB, but that change alone did not help: 80 before it, at four times the rate, and 73 after.

## The parser

tidwall/redcon 1.6.4 has no limit on a bulk length or an argument count, and parses an incomplete command again from its start
after each read. Its reader panics on `*1\r\n$9223372036854775807\r\nx\r\n`. Its speed was not measured. The sidecar has its
own incremental parser, which is fuzzed.

Replies are written by the connection's goroutine without blocking, and only a remainder goes to a second one. A blocking write
would deadlock with redis-py, which sends a whole pipeline before it reads.

## Speed

`redis-short` with the p99 limit raised to 500 ms because of the other load, one run, with a lane window of 8:

| Client | Sidecar, calls/s | twemproxy, calls/s | Ratio of capacities | Server µs per call, sidecar's cluster and twemproxy's |
| --- | --- | --- | --- | --- |
| Pipelined | 275,000 | 96,000 | 2.8 | 42 and 22 |
| Unpipelined | 72,000 | 45,000 | 1.6 | 151 and 50 |

An earlier run, with the 100 ms limit and the 2 KiB size above, found 17,000 against 44,000 pipelined: on a busy machine
kvgate's longer path misses a latency limit first.

Pipelined, the sidecar itself took 2.9 µs per call, the gateways 4.0 and storage 35, of which running the commands was 12%.
Unpipelined, half of the sidecar's profile is system calls, mostly one write per reply, and the cluster's cost is per frame.
Fewer frames in flight make fuller ones. With 180 connections of `GET` and 76 of `SET`, three alternating runs:

| Frames in flight per lane | Server µs per call | Thousand calls/s |
| --- | --- | --- |
| 8, as for the SDK's single calls | 161, 179, 180 | 60, 57, 42 |
| **4** | 147, 162, 147 | 45, 62, 70 |
| 2 | 142, 144, 144 | 56, 72, 63 |

2 would make a third concurrent write wait for an fsync even on an idle cluster, for little further gain.

## Large strings

8,000 `GETEX` of one 100 KB value left 702 MiB of request records, each with the reply. Leaving the value out of the record would
break a retry, which must return the first reply after the key has changed. So replies of 1 KiB or more are stored once per hour and partition, under
their SHA-256. The same run now leaves 2 MiB in a storage node's directory, in one run. Each `GETEX` still rewrites the row, and a backup
holds each record's reply in full.

100,000 `APPEND` of 40 B took 201 s. Each copied the string, and past 1 MiB each also ended its program. A run of them on one key now
edits one buffer, and in pipelines of 1,000 they took 3.1 s. Without pipelining each still rewrites the string. Avoiding that needs a
string in several rows, which the SDK's get of the same row would have to assemble; it was not built.

## Quotas

A program counted as one call, so a tenant with 500 calls per second and gateway was served 30,000 pipelined `HGET` per second. Gateways
now count its commands. With two gateways, 1,220 per second were served over 5 s, which includes the burst of one second.

## Unpipelined, measured again

The sidecar that served 112 to 144 actions/s ran with `GOGC=0` by mistake. Without that, two short searches on 32 vCPUs found 320 and 256 unpipelined, and
2,592 and 2,333 pipelined. twemproxy's figures of those runs were not recorded. System calls are 56% of the sidecar's profile, and the write of each reply is 40%.
Fewer frames gain little. At 200 actions/s, one run each:

| Variant | Server µs per call | p99 |
| --- | --- | --- |
| **A window of 4** | 134 | 34 ms |
| A window of 2 | 116 | 39 ms |
| A window of 2 while frames queue, as for [an action's calls](single-calls.md#waves) | 124 | 48 ms |

## Frames, system calls and memory

These figures are from an 8-vCPU virtual machine that held 3 storage nodes, 4 gateways, the generator and several sidecars with 2 processors each, which were
loaded in turn. Its host often withheld CPU, and 10% of steal time halved a figure, so only the runs of one table are comparable.

Unpipelined `flat` is a closed loop of 256 connections, and left the machine 35 to 40% idle. It is limited by latency, and the latency by the cost of frames.
Saturated actions/s in three runs, and the µs per call of the last, which had no steal time:

| Variant | Actions/s | Sidecar | Gateways | Storage | Calls per frame |
| --- | --- | --- | --- | --- | --- |
| A window of 4 | 164, 202, 251 | 16.8 | 8.8 | 28.7 | 27 |
| The same with raw system calls | 190, 240, 246 | 15.7 | 8.8 | 28.6 | 27 |
| Those, and a window of 2 | 237, 241, 250 | 15.0 | 7.1 | 28.2 | 42 |
| Those, and a window of 1 | 273, 292, 287 | 13.8 | 4.9 | 24.2 | 69 |

No constant suits every number of connections. `redis-benchmark`, in thousands of commands per second, median of three:

| Window | 1 | 2 | 4 | 8 |
| --- | --- | --- | --- | --- |
| `GET`, 4 connections | 5.2 | 7.9 | 8.3 | 8.4 |
| `GET`, 16 connections | 17 | 19 | 24 | 27 |
| `GET`, 50 connections | 59 | 58 | 54 | 54 |
| Ordered pipelines of 16 `SET`, 16 connections | 7.6 | 10.7 | 12.5 | 12.3 |
| The same, 50 connections | 17 | 24 | 22 | 22 |

So the window is now 64 over the number of callers in flight, from 1 to 8. A group of 128 callers leaves at once, because on a distant cluster a window of 1 would add a
whole round trip. That case was not measured. With this rule, a narrower window for writes and groups of 64 callers changed nothing beyond the noise, and neither did 4 processors for the sidecar.

Pipelines of 64 operations or more had frames of their own. Merging them up to 256 raised saturated ordered `flat` from 227 and 241 to 253 and 306 actions/s. Groups of 512 or 2,048
were no better, and with ordering by partition no size made a difference.

Each connection kept the buffers of its longest pipeline, and with 2,048 connections the collector took 12% of the sidecar's profile. Those buffers are now pooled. In the one pair of
runs without steal time, the sidecar's cost fell from 11.8 to 10.1 µs per call.

`kvbench run redis-short`, three alternating pairs with 3 to 8% of steal time, in actions/s. "After" also has the changes of the same period to storage nodes and gateways.

| Client | Build | Sidecar | twemproxy | Ratio, with a target of 2 | Server µs per call |
| --- | --- | --- | --- | --- | --- |
| Unpipelined | Before | 117, 104, 105 | 151, 142, 160 | 0.77, 0.73, 0.66 | 87, 97, 94 |
| Unpipelined | After | 164, 136, 198 | 176, 126, 182 | 0.93, 1.08, 1.09: **missed** | 55, 68, 51 |
| Pipelined | Before | 966, 810, 966 | 640, 386, 455 | 1.5, 2.1, 2.1 | 18, 20, 17 |
| Pipelined | After | 1,152, 1,493, 1,236 | 477, 382, 537 | 2.4, 3.9, 2.3 | 13, 10, 12 |

**What is left.** System calls are 55% of the unpipelined sidecar's profile, and the one write per reply is 41%. The generator pays the same, 17 to 24 µs per call. An event loop would
save the second read and the wake-ups, by the profile about a quarter of the sidecar and under a tenth of all four tiers, and was not built. Twice twemproxy's best rate on this machine, 150,000 calls/s at today's 54 µs, would take all 8 vCPUs.

## Hashes and absent keys

A `GET` of an absent key must show that the key is no hash, which is a scan, and the scans of Redis commands never used the caches. A pipeline of 100 such `GET` took 1.15 ms, and one of
cached keys 0.54 ms. They now share the partition cache with the SDK's scans, which also serves `HGETALL` and `HLEN`. An entry takes about 600 bytes, so a range is recorded only at the second read of its key.
On another machine, absent keys then took 0.77, 0.64 and 0.58 ms, and cached ones 0.69, 0.67 and 0.60.

## What a refused command disables

| Refused command | What fails | Until |
| --- | --- | --- |
| `SELECT` of a database other than 0 | Every command with a key | `SELECT 0` |
| `AUTH`, or `HELLO` with `AUTH` | Every command with a key | A successful `AUTH` or `HELLO` with `AUTH` |
| `WATCH` | The next `EXEC`, with `EXECABORT` | That `EXEC`, `DISCARD` or `UNWATCH`. redis-py sends none after a refused `WATCH`, so the connection's next transaction aborts once; run it again |
| `MULTI` | Every command with a key, and `EXEC` | `EXEC` or `DISCARD` |
| `CLIENT TRACKING` | Every command with a key | `CLIENT TRACKING OFF` |
| `KVGATE.ORDERING`, `KVGATE.ACTION`, `KVGATE.CLIENTTIMEOUT` | Every command with a key | It succeeds |
| `KVGATE.CROSSPARTITION` | Commands with keys in several partitions | It succeeds |
| `RESET`, or an unknown command that starts with `KVGATE.` | Every command with a key | `RESET` |
| `CLIENT REPLY OFF` or `SKIP` | The connection closes | |

A refused protocol version in `HELLO` fails nothing, because clients then continue in RESP2. Neither does `AUTH password` on a
sidecar without passwords.
