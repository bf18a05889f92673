# Width: every operation at every size

The main workloads use values of a few hundred bytes and batches of about 100 calls. `kvbench run width` covers the rest.

All figures are from a Firecracker VM with other load on it. Three storage nodes, four gateways and kvbench shared six of
its CPUs. Single calls are expensive there: the `interference` case takes the servers over two cores. Comparisons
are three alternating runs, and each run is listed.

## What the first run showed

No wrong answer, refusal or timeout, and nothing that grew faster than its size.

| Median, ms | SDK get | SDK put | HTTP get | HTTP put |
| --- | --- | --- | --- | --- |
| 1 × 16 B | 1.1 | 2.7 | 2.1 | 3.5 |
| 100 × 16 B | 1.0 | 4.8 | 2.3 | 6.4 |
| 10,000 × 16 B | 50 | 33 | 63 | 77 |
| 10,000 × 1 KiB | 86 | 117 | 281 | 251 |
| 1 × 4 MiB | 19 | 62 | 14 | 49 |

The worst gap was interference. Beside ten 4 MiB puts a second, the p99 of small gets went from 6.6 to 42 ms, and the median
of small puts from 2.1 to 14 ms.

## Large puts were replicated twice

A 4 MiB put was slower through the SDK than through HTTP. The hedge delay follows the recent latency, so among small calls
it is 25 ms, and every large put is overdue. The budget counts calls, so the small calls paid for every copy. The request ID
kept the copy from applying, but only after it had been through three logs.

A frame above 512 KiB now gets no speculative hedge. It still leaves a gateway that fails a probe.

| Beside 4 MiB puts, ms | Before | After |
| --- | --- | --- |
| Small put, median | 8.7, 12.6, 7.9 | 2.1, 3.5, 4.1 |
| Small put, p99 | 57, 73, 48 | 34, 38, 53 |
| Small get, p99 | 31, 33, 23 | 27, 16, 25 |

The same rule for frames of more than 2,000 calls gained nothing (23, 25, 23 against 24, 22, 24 µs per call on
`sdk/10000x16`), and was dropped.

## A batch of scans over dead keys had no bound

This came from reading the code. One page passes over at most 4,096 dead keys, but an empty page cost nothing from the
response budget. A legal batch of 10,000 such scans held a request worker for longer than the default timeout. With a
write to the same partition in the batch, it runs in apply and holds the whole shard.

Each dead key now costs 64 bytes of the budget, plus its value. The remaining reads get `CODE_RESPONSE_FULL`, and the SDK or
the gateway sends them again until the deadline. `TestBatchOfScansOverTombstonesSpendsBudget`, with its setup, went from
5.6, 5.3 and 5.6 s to 0.15, 0.17 and 0.16 s. That bounds one request; the work to finish all 10,000 scans is the same.

## Tried without a clear gain

With 4 MiB values, 39% of the storage nodes' CPU time is in `memmove` and 23% in the log's `pwrite`. A copy takes several
times longer than memory bandwidth explains, which suggests page faults on new memory. The figures are server CPU per call
on `sdk/1x4194304`, over all operations. None of these changes was kept.

| Change | ms per call | Note |
| --- | --- | --- |
| None | 46, 42, 52 | |
| Pooled buffers for outgoing fragmented messages | 42, 43, 42 | Small gets' p99 was 13, 24, 27 against 12, 26, 29 ms. The pool would hold memory outside the gateway's budgets |
| Pebble batches retained up to 9 MiB | 43, 47, 44 | |
| Value separation from 32 KiB | 45, 46, 50 | A 3 s run has little compaction, so this says nothing about a long one |

`GODEBUG=madvdontneed=0` left small gets' p99 at 16 to 20 ms, against 16 to 27. The guess that non-preemptible copies
prolong the collector's pauses was wrong: no pause in the traces of a storage node and a gateway exceeded 1 ms.

## Where small calls waited

After those changes, a large value still raised small calls' p99:

| p99, ms | Alone | Scans of 10,000 items | 4 MiB gets | 4 MiB puts |
| --- | --- | --- | --- | --- |
| Small get | 2.2 | 4.8 | 9.7 | 41 |
| Small put | 4.0 | 5.9 | 7.3 | 80 |

The last column varies from 12 to 41 ms for gets and from 34 to 80 ms for puts between runs. Six shared CPUs cannot separate
contention for a CPU from these waits, which are in the code:

- Raft messages to one peer are in one ordered stream, so every shard's appends wait behind a large entry.
- All shards share one log writer. It copies a large entry under the store's mutex, and its `pwrite` takes about 9 ms.
- Pebble publishes commits in order, so small commits wait while a large one is copied into the memtable.
- A connection's reader joins the fragments of a large message, and on a gateway also encodes it for the next hop.

The first plan was to move large values out of the log, and to propose a reference. Cutting the entry was enough.

## Fragments

**Transport (c046f4d).** A fragmented request or response is joined and handled on its own goroutine, not on the reader.

**Consecutive entries (2198134, replaced).** A large command became entries of 256 KiB, two uncommitted at a time. Apply skipped all
but the last and read the others back from the log, which needed no new state. But the shard's own small writes waited for all eight
round trips. With 48 shards that is under 1% of the small writes. With the 12 that a new cluster now has, it is the p99.

**Staged fragments (92abbf3, kept).** The state machine stores each fragment as a row, so any entry may come between two, and
snapshots carry them. The value passes through the memtable twice, so only requests above 1 MiB are cut.

A second connection for large entries was not built, because they would still share the log writer.

`interference` for 2 s on 8 busy vCPUs and 12 shards, after 7 s of 4 MiB calls. Three alternating runs, in ms:

| | Before | Transport and consecutive entries | Transport and staged fragments |
| --- | --- | --- | --- |
| Small put p99, alone | 4.2, 4.1, 3.7 | 3.8, 15, 5.9 | 3.5, 15, 15 |
| Small put p99, beside 4 MiB puts | 22, 480, 23 | 27, 30, 34 | 7.3, 7.0, 10 |
| Small get p99, alone | 1.9, 1.9, 1.9 | 2.1, 2.3, 3.6 | 1.4, 2.5, 1.7 |
| Small get p99, beside 4 MiB puts | 5.2, 17, 9.1 | 5.1, 4.9, 18 | 3.4, 3.3, 4.3 |
| Small get p99, beside 4 MiB gets | 3.8, 4.6, 3.8 | 2.4, 3.3, 15 | 5.4, 2.0, 20 |
| Small get p99, beside scans | 1.7, 2.8, 2.1 | 2.4, 2.4, 5.4 | 2.1, 2.4, 1.9 |
| 4 MiB put, median | 47, 62, 43 | 46, 52, 64 | 52, 48, 58 |

The transport change by itself shows in the row of large gets, where the noise hides it. On a fresh cluster, with consecutive entries
in both arms, that p99 was 22, 11, 16 without it and 8.7, 18, 6.3 with it. It stays because a test shows that the wait is gone.
Value separation from 32 KiB changed nothing there either: 18 and 14.

**A fresh cluster measures page faults.** Without the 7 s of large calls, small puts' p99 was 60 to 630 ms in every variant with 12 shards, and 29 to
400 ms on tmpfs. An execution trace showed single copies of 15 to 30 ms, some under the log's mutex or in Pebble's commit pipeline.
The heap grows to its full size during those first seconds, and the first write to a page is expensive in this VM. Touching the heap
at start was not built: an idle node would hold all of its budget.

## What remains

Beside 4 MiB puts, small calls' p99 is still about twice that without them. The last fragment copies the whole value into the
memtable, which holds that shard's worker and Pebble's commit pipeline.

A later profile of a storage node under 4 MiB puts agrees. `memTable.apply` took half of the Raft workers' CPU, for the fragments and the value together.
On 5 overloaded vCPUs, small puts' p99 was 13, 22 and 5.7 ms alone, and 60, 28 and 43 ms beside them. Nothing was changed: avoiding the copy needs
rows that refer to their staged fragments, which is a new store format.

`cold` has not been run: no memory limit was available.

Medians on a fresh cluster, in ms. The CLI's include the start of its process.

| | 16 B | 64 KiB | 4 MiB | 10,000 keys |
| --- | --- | --- | --- | --- |
| Redis `SET`, `MSET` | 1.9 | 4.8 | 245 | 79 |
| Redis `GET`, `MGET` | 1.1 | 2.1 | 32 | 23 |
| `kvgate put` | 21 | | 183 | |
| `kvgate get` | 21 | | 92 | |

`HGETALL` past 100,000 deleted fields took 10 ms. Sixteen connections that increment one key reach about 4,000 per second. Right
after seven 4 MiB `SET`s and those deletions, storage shed them instead: 111 refusals in a second before the fragments, and 103 and 109
with them. Either step alone caused none. The cause is not established; together the two may start the first flush.

A full scan past 100,000 dead keys takes 30 to 60 ms in 25 pages. 300 concurrent single calls take about twice as long as one
batch (6.3 against 2.9 ms for gets, 17 against 11 ms for puts).

`steady` at its default 188 actions/s nearly saturates these six CPUs, so these single 8 s runs compare cost, not latency:

| | Server µs per call | Client µs per call | Frames per action | Refused actions |
| --- | --- | --- | --- | --- |
| `chat` | 77 | 10 | 12 | 1 of 1,502 |
| `chat`, `submission: calls` | 69 | 19 | 42 | 0 of 1,504 |
| `write-heavy` | 83 | 11 | 12 | 30 of 1,488 |

## HTTP and Redis beside the SDK

Milliseconds on a noisy 8-vCPU machine, from one run. The first two of each group are medians of `kvbench run width`, and Redis has the mean of `redis-benchmark`, with ordering by partition.

| Size | SDK get | HTTP get | Redis `GET` | SDK put | HTTP put | Redis `SET` |
| --- | --- | --- | --- | --- | --- | --- |
| 1 × 16 B | 0.50 | 0.54 | 0.53 | 1.0 | 1.0 | 1.5 |
| 1 × 64 KiB | 0.61 | 0.65 | 1.5 | 1.3 | 1.4 | 2.9 |
| 1 × 4 MiB | 5.8 | 13 | 8 to 13 | 44 | 42 | 40 to 82 |
| 100 × 16 B | 0.84 | 1.3 | 0.54 | 2.2 | 2.9 | 2.0 |
| 100 × 64 KiB | 9.5 | 77 | | 30 | 56 | |
| 10,000 × 16 B | 10 | 36 | 19 | 21 | 43 | 94 |

The worst gap is a batch of large values over HTTP. The HTTP layer alone needs 1.7 ms per MiB, so most of those 77 ms are presumably the client's `encoding/json`. Half of the server's part was base64, which now uses vector
instructions. In three alternating runs of `BenchmarkRequest`, three gets of 4 MiB went from 20.1, 19.5 and 19.9 ms to 10.0, 8.9 and 12.4, and 10,000 gets of 1 KiB from 24, 20 and 22 ms to 14, 13 and 16.

The sidecar sent each HTTP request in a frame of its own. Single calls now merge, and so wait for the slowest call of their frame, as the SDK's do. With `wrk` on 256 connections, gets went from 47, 41 and 44
thousand per second to 62, 56 and 69, and puts from 23, 25 and 24 thousand to 31, 36 and 37. The handler is now 23% of the sidecar's profile, and net/http with its system calls is 63%.
