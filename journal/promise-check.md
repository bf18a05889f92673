# An independent check of the promises

The simulation and `kvbench run faults` share one checker and reach the cluster only through the SDK. A mistake in that
checker, or anywhere in the HTTP path, would pass both. `integration.TestPromisesOverHTTP` shares no code with them. It starts
`kvgate dev` and uses only `cluster.json`, signals and HTTP.

```sh
go test ./test/integration -v -run PromisesOverHTTP                                       # about 21 s on 2 CPUs
go test ./test/integration -v -run PromisesOverHTTP -promises.seed 2 -promises.rounds 10
```

## Promises and their checks

| Promise | Check |
| --- | --- |
| Acknowledged writes are durable | Write-once keys and counters, and a final scan of their partitions |
| Keys are linearizable; versions only increase | A search for a linearization of each key's gets, puts, conditional writes, increments, deletes and range deletes |
| A request ID applies at most once | A quarter of the writes go to two gateways at once. Random earlier writes are repeated throughout, and must return the same status, body and `ETag` |
| A refusal is never applied, and has a retry hint | A refused write has no event, so a read of it has no linearization. Sampled lookups must stay `not_applied` |
| An unknown outcome can be looked up and resolved | Timeouts from 2 ms cause about 800 per round. Each is looked up or resolved, then repeated, and the two must agree |
| A scan is ordered and current across pages | Pages of one or two items, in both directions. Every returned or missing key counts as a read |
| TTL | Never early (2 ms for rounding), at most 500 ms late, never reappears |
| The status is not 0 during a recovery | No node may report 0 while one is dead or paused. The first 0 from any node starts the next fault, and every storage node must be ready then |
| `dev`, the manifest, every HTTP row, limit and code | `TestDevContract`, `TestHTTPContract` |

The faults are SIGKILL, SIGTERM and SIGSTOP of storage nodes and gateways; an older copy; an empty disk, then the retired
identity's copy; an older copy that forms a majority with a lagging node; every process at once, with an older copy; and an
overload that grows until it causes 429s. Every second round restarts a survivor on an older copy after a demotion.

Not covered here: recovery from a burst, which is timed; the SDK's own promises; partitions, power loss, wrong clocks and
more than three storage nodes. The simulation and kvbench cover those.

Every client decides an unknown write before its next operation. The search therefore has at most one open operation per
client and needs no branch for "perhaps applied". It takes the answer from the product, but a false answer contradicts the
retry or a later read.

## Results

Eleven runs on 2 or 4 CPUs of a busy machine passed with 166 faults; one more failed on the TTL below. Each of four planted bugs
from `test/mutation` failed the default run:

| Bug | First report |
| --- | --- |
| `skip_request_record` | An acknowledged increment is `not_applied`, and its retry returns 2 |
| `resolve_without_fence` | A write applied after its final `not_applied` |
| `refuse_after_proposing` | A refused write is `applied` |
| `ignore_floor` | An acknowledged write is lost |

## Findings

**A key expired early although every clock was right:** absent 397 ms after the start of a put with `ttl=400ms` (seed 5). The
leader knows a peer's clock only as of a heartbeat's departure, so replicated time lags by the heartbeat's delay. A TTL that
starts during a large lag ends early once the lag shrinks. With 100 ms of delay, `TestDelayedHeartbeatsShortenNoTTL` reproduces
it in the simulation. For a key that serves as a lease, early is the unsafe direction.

| Option | Verdict |
| --- | --- |
| Use the leader's clock as replicated time while it is close to the others | A wrong leader clock would expire every key early |
| Keep each peer's highest recent clock offset | Shrinks the lag, but not under sustained delay or after a restart |
| **Start the TTL at the highest clock, unless it is over 500 ms ahead** | One more field per command. A key can now expire late by the lag, but not early |

The check first allowed a key to be only 2 ms late as well. That bound never failed, but the fix gives it up on purpose, so it
is now 500 ms. The bound on early expiry is unchanged.

`kvgate status` showed `0.0 GiB` free for an unreachable node, which reads as a full disk. It now shows `unknown`.

Left as they are:

- A key so long that the request line exceeds about 20 KiB gets a plain-text 431, not 413.
- `action_p99_ms` of a burst report is `null`, because over 1% of the run's actions fail and count as infinitely slow.
- Quotes around an `Idempotency-Key` are part of the ID.

## Review of the corrections to the fault harness

The corrections are listed in [faults.md](faults.md#wrong-guesses-in-the-harness).

| Correction | As strict as before? | Change |
| --- | --- | --- |
| A drain without a snapshot moves on | Yes. The fault still needs a held snapshot, and fails if no node has one | None |
| `stalled-disk` accepts a blocked sync | No. No victim had to detect its stall any more, although only a move's target cannot | Every other victim must report the stall again |
| `failed-sync` is confirmed after the snapshots' release | Almost. The exit was still required, but could come after the move | Every victim but the target must exit while the move is held |
| Three zones are required before each fault | It adds a requirement, but gave the zones a second timeout and skipped the last fault. It also waits out a misplaced replica, which `zone-kill` used to find by chance | The zones are now required within each fault's own timeout. Two planner tests cover the misplacements that were found |

With these changes, 24 faults of the kinds `stalled-disk`, `failed-sync`, `node-loss` and `zone-kill` passed, alone and during moves.
The status still does not show a shard with two voters in one zone.

## The repeat at `62b04ea`

Seeds 101 to 104, the last with two rounds, passed on 3 CPUs each: 46 faults, 39,451 writes and 166,467 events. With a planted bug
(a commit leaves cached rows unchanged), `kvbench run steady --binary` reported 3,591 wrong answers and exited with 1. The same
command on the unchanged binary reported none and exited with 0.

Reading the changes since the first check found two bugs in that commit which these runs missed:

| Bug | Evidence | Control |
| --- | --- | --- |
| Two reads of one key in a batch can go backwards. Cache hits are served before the iterator for the other reads opens | A scan returned version 3280, and the get after it 2994 | Passes without cache hits |
| A key can expire early with correct clocks. A peer whose heartbeats take over 500 ms now stays live, and the leader then takes its own clock for a wrong one | With 700 ms of delay, a key with `ttl=3s` was absent after 2.4 s | Passes with a fixed peer timeout of 200 ms |

| Changed test | As strict as before? |
| --- | --- |
| Zones during a drain (`b3eba78`) | Yes. Only a zone whose nodes are all draining is exempt, and it is required again after the undrain |
| Five minutes of overload (`0c98cf8`) | Yes. The success ratio moved from 0.2–0.4 to 0.3–0.45 with the workload, so the floor is stricter. The bound of 1.1 on p99 is unchanged, and goodput is now bounded |
| Late expiry, from 2 ms to 500 ms | No, but it matches the guarantee, which now allows a heartbeat's delay. The bounds on early expiry and reappearance are unchanged |
| No HTTP check with `-short` (`7a62f60`) | Yes. CI still runs it without `-short`, and its servers were never built with the race detector |
| `make test-race` on one thread (`35f8973`) | Almost. The detector works by happens-before, but one thread produces fewer interleavings |

Both findings of the repeat are fixed, each with its regression test: a cached get that follows an uncached read is read again if a
commit came in between, and the margin for a TTL's start includes the heartbeat's round trip.

## The SDK, the Redis protocol and TLS

`integration.TestPromisesOverSDKAndRedis` adds SDK and Redis clients to the same record and checker. Its cluster has four storage
nodes, two sidecars and TLS. One client splits a random shard every second or so, and another drains the two nodes of one zone in turn.
Besides the faults above it kills the source or the target of a move, pauses a majority for 2.5 s, and kills and pauses the sidecars.

```sh
go test ./test/integration -v -run PromisesOverSDKAndRedis                                # 4 faults, about 25 s on 2 CPUs
go test ./test/integration -v -run PromisesOverSDKAndRedis -promises.seed 2 -promises.faults 20 -promises.secure=false
```

Each check was tried with a bug planted in the servers, through `GOFLAGS=-overlay`. All 14 failed the test.

| Promise | Check | Planted bugs |
| --- | --- | --- |
| A cached partition is current | Batches of gets race with puts, atomic batches and both kinds of range delete, on a new partition every 30 operations | A commit leaves the partition stale; a load ignores a concurrent commit; a range delete keeps the cache |
| TTL in a cached partition | As over HTTP, through such batches | A cached row loses its expiry |
| Reads of one key in a batch are in order | A scan, then gets of the same key | Cache hits are not read again after a commit |
| A fragmented write is whole on every replica | Checksums of values of up to 4 MiB, across leader changes | Followers change one byte of a fragment |
| An atomic batch is whole, and a page is a snapshot | Two keys that are only written together | A batch sometimes omits one write |
| Versions increase across a split | The linearization search | A child restarts its versions |
| SDK request IDs, refusals and outcomes | Timeouts from 2 ms, then a retry or a resolve; lookups and retries after the last fault | No record for native IDs; a refusal after proposing, which an HTTP client reported first |
| `KVGATE.ONCE` | Contended `HINCRBY` counters, with resends through the other sidecar | No record for Redis writes |
| A pipeline keeps each key's order | Every reply to `APPEND` and `GET`, and the final value. `OUTCOMEUNKNOWN` is resolved by its ID and index | A command overtakes an earlier one; a wrong index |
| `MGET` across partitions is atomic | A writer sets one of two keys and then deletes the other, so both are never absent | One read instead of two |

Not covered: a pipeline whose connection is lost, because nothing can decide its writes.

Wrong guesses in this check:

- The first workload missed both races in the cache, whose windows last microseconds. Half of the batches now also read 500 absent
  partitions, which stretches the window. The bug in the batch order still needs a run of several rounds of faults.
- The first run reported a status of 0 while a node was down. That node had returned empty during a drain, and by the logs its shards
  had been repaired on the drain's target, so it had no voter. With a spare node, a victim must now be a voter before it is stopped.
- Four runs of 36 faults at once filled the disk and were abandoned. With large values, the logs, copies and quarantined directories take
  about 1.5 GiB per 10 faults.

No completed run found a violation in the product; the five longest during development had 94 faults. At 403b806, on 2 CPUs:

| Test | Seed | Faults | Splits | Drains | Events |
| --- | --- | --- | --- | --- | --- |
| SDK and Redis, TLS | 41 | 20 | 27 | 12 | 26,459 |
| SDK and Redis, without TLS | 42 | 10 | 15 | 6 | 14,243 |
| HTTP | 43 | 9 | | | 22,880 |

## Transactions and backups

The same test also sends `MULTI` and takes one backup after another, under all its faults, splits and drains. The checks were written
from [redis.md](../docs/redis.md) and [backup.md](../docs/backup.md).

A transaction increments three counters of one hash tag, two strings and a hash field, so they must always be equal. Their common
value is one counter for the linearization search.

| Promise | Check | Planted bug |
| --- | --- | --- |
| A transaction is atomic, isolated and linearizable | The replies of each `EXEC`, reading or writing, are equal, and form a linearizable history | A command is sometimes skipped |
| A command with the wrong type fails alone | Half of the increments contain one | |
| `KVGATE.ONCE ... EXEC` applies at most once | Resends through the other sidecar, or a resolve, and again after the last fault | `EXEC` ignores its ID |
| A refused `EXEC` never applies, and `OUTCOMEUNKNOWN` can be resolved | Automatic IDs, each on a new hash tag. After a lost connection only atomicity is checked | |
| `DISCARD`, an unknown command or a second partition writes nothing | These have no event, so any effect breaks the history | An aborted transaction runs |
| A command past a limit undoes the transaction | `SETRANGE` past 4 MiB, between the increments | No undo |

One backup is kept for every two faults, and a fault must have begun during it. Every second one is killed after its first part and resumed.
Each is restored into a new cluster with another number of nodes and shards.

| Promise | Check | Planted bug |
| --- | --- | --- |
| The backup has every write acknowledged before `started_at`, no refused one, and the original versions | Each restored or missing key joins its history as a read from `started_at` to `finished_at` | Some rows are omitted |
| A partition is from one moment | It has every write with a version below its highest. Atomic batches and transactions are whole | Each page reads a new snapshot |
| A write is in the backup exactly if its record is | Lookups of the HTTP writes that overlap the backup | The same |
| A retry returns its original result, and a fence still blocks | Lookups and retries of earlier writes, on the restored cluster | No records of opaque IDs; no fences |
| New versions exceed all old ones | One put after the restore | The counter continues from the backup's |
| A backup survives failed nodes, moves and splits | Any exit code but 0, or 5 followed by `--resume`, fails the test | |

All nine planted bugs failed the default run. Two passed at first because their conditions almost never held, and were made more frequent.
Not covered: expiry times across a restore and faults during the restore, which `backup_test.go` checks.

Seeds 51 to 53, with 10 faults each, found no violation in the product: 1,963 transactions with an ID, 505 aborted ones, and 15 restored
backups with 436 lookups of writes that overlapped them.

The check first expected `CROSSSLOT` from `EXEC`, as the table in redis.md suggested. As in Redis Cluster, the queued command gets it
and `EXEC` gets `EXECABORT`. The page now says so.

## The check at `1ad1725`, on separate machines

This check followed the quorum reads, the gateways' cached partitions, the restart witness and the new admission controller. It found no
wrong answer and no lost write. It found two delays in the return of service, which are [below](#two-delays-in-the-return-of-service).

`test/recorder` is a new recorder and checker that shares no code with the others. It works against any secure cluster and causes no faults.
About 170 clients use the SDK, HTTP and two Redis sidecars on the same keys. A tenth of the calls have a timeout of 2 to 17 ms, and
a tenth of the writes with an ID are sent twice at once. Every write of a key has a distinct order, such as a counter's value, so
linearizability needs no search. A write with an unknown outcome is repeated or resolved until it is final, and none stayed undecided.

```sh
go run ./test/recorder -seeds GATEWAYS -http GATEWAYS -redis SIDECARS -ca-file ca.crt -token-file default.token -duration 200s
go run ./test/recorder -mode plant       # changes the saved history in 14 ways, and requires a violation for each
go run ./test/recorder -mode timeline    # acknowledged writes and refusals per second
```

### Promises and counts

The counts are those of the two runs on `1ad1725` below.

| Promise | Check | Count |
| --- | --- | --- |
| Keys are linearizable, and versions increase | No event has a lower order than one that ended before its start. A conditional put follows the version that it names | 6,644,433 reads of a key |
| No acknowledged write is lost | The same, with a final read of every key | 649,312 applied writes |
| A request ID applies at most once | No counter exceeds its applied writes, and a repetition returns the first result | 49,237 repetitions |
| A refused write never applies | The same bound, and no read returns its value | 227,742 refusals |
| An unknown outcome can be decided | The decision agrees with the history, and with a resolve after the last fault | 43,675 unknown outcomes, 14,499 late resolves |
| Atomic batches and `MULTI` are whole | Three counters are equal in every reply, SDK page and `HGETALL` | 166,654 comparisons |
| An SDK batch keeps each key's order | Gets and increments of one contended counter | 56,132 batches |
| A Redis connection keeps its order | A pipeline increments `data` and then `ready` in another partition. No reader sees `ready` ahead | 56,148 reads of a pair |
| A scan is ordered, complete and current | Pages of an append-only partition, in both directions | 35,324 scans |
| A key never expires early or reappears | Puts with a TTL alternate with deletes and range deletes, also in cached partitions. The latest expiry was 20 ms late | 4,549 expiries |
| Tenants are separate | Two recorders use the same keys in two namespaces, and each tries the other's with its own token | 6,688 attempts |
| Backups | `PromisesOverSDKAndRedis`, on one machine | 14 backups |

### Runs

The cluster had 3 or 6 storage VMs with 2 vCPUs, 3 gateway VMs with 3 vCPUs, and TLS. Two more VMs ran a recorder each, and one ran
`kvbench run history` and the floods. This load alone was enough to cause shedding. The VMs took about 15 core-hours.

Both runs on `1ad1725` had these faults: power loss of one node, of a majority and of all storage nodes, with and without the witness;
full and one-way partitions, also of a gateway together with storage nodes; a disk limited to 20 or 30 operations/s; 10% packet loss
with delay; a clock step of an hour or a minute; an older copy of a disk; and an empty disk. Independently of those, the servers received 25
SIGKILLs, 11 SIGTERMs, 28 pauses of up to 4 s and 401 pauses of up to 155 ms. There were also 8 floods, 18 splits and 3 drains.

| Commit | Storage nodes | Faults | Recorder's events | kvbench's operations | Violations |
| --- | --- | --- | --- | --- | --- |
| `2df1f52` | 3, on one machine | Signals and a flood | 356,472 | 156,960 | 0 |
| `450cec9` | 3, on one machine | Signals, floods, splits, old and empty disks | 2,626,008 | 471,785 | 0 |
| `2cb4fb0` | 3 | Scheduled | 2,480,688 | 509,225 | 0 |
| `fa4df95` | 6 | Random, with signals, floods, splits and drains | 3,363,212 | 574,165 | 0 |
| `fa4df95` | 3 | Random, with signals, floods and splits | 4,172,342 | 490,166 | 0 |
| `fa4df95` | 3 | Scheduled, with one recorder | 3,258,899 | Not run | 0 |
| **`1ad1725`** | 3 | As above, for 200 s | 3,949,440 | 416,959 | 0 |
| **`1ad1725`** | 6 | As above, for 170 s | 4,017,699 | 371,625 | 0 |

No server exited by itself or logged an error, and every VM run ended fully replicated with no command. The gateways' metrics showed reads
served from the leader, from followers and from cached partitions.

On one machine, `PromisesOverSDKAndRedis` (seeds 65 and 67, with and without TLS) and `PromisesOverHTTP` (seed 66) passed on `1ad1725`
with 66 faults and 584,660 events. Seeds 62 to 64 passed on `fa4df95`, and seed 61 on `450cec9`.

### The checker can fail

All 14 changes of `-mode plant` were reported in a history of `1ad1725`. In the first trial the planted stale read was not reported as a
violation of linearizability. It could fall on a key with a TTL, where the checker names the TTL instead, so it now targets a counter. Four bugs from `test/mutation` were also built into the servers:

| Bug | Violations |
| --- | --- |
| `serve_snapshot_without_validation` | 13,978 |
| `skip_request_record` | 13,658 |
| `refuse_after_proposing` | None with pauses of one node, and 19 with pauses of a majority |
| `read_from_follower_without_witness` | 1 in four pauses. The frequent short pauses were added for this reason |

### Two delays in the return of service

- **A restart of a survivor restarts the 30 s until a silent voter is demoted.** Each of the two other voters must have found the node
  unreachable for that long. Without a restart the demotion took 31 s, and a survivor then served again about 3 s after a power loss. With
  one, the voter was still not demoted after 34 s (`2cb4fb0`) and 39 s (`1ad1725`), so a power loss then stopped every shard until the silent node
  returned. The guarantees give the 30 s without this condition.
- **Some shards stay without a leader for 4 to 5 s after the awaited node has returned**, and log `floor is unreached although every
  voter is live`. This was seen on `2cb4fb0` and `fa4df95`. The probable cause, from reading `election.go`, is that the survivor's
  campaign interval grows to 3.2 s while the restarted voter is live but recovering, and nothing resets it afterwards. No test had confirmed that.

Both are [fixed](old-disks.md#delays-after-a-wait).

### Not covered

- The times in [What a fault costs](../docs/guarantees.md#what-a-fault-costs) on `1ad1725`. Faults overlapped with shedding, which left single
  counters without an acknowledged write for consecutive periods that added up to 21 s. Only the scheduled run on `fa4df95` separates the two. There a restart
  beside a dead node cost under 2 s, and a power loss of all nodes 3 s.
- Recovery from a burst, full disks, `trust-survivors`, rolling upgrades, changed addresses, and backups across machines.
- Failures of the sidecars on the VMs, and Redis pipelines whose connection is lost.

## The check at `007a6a0`, on separate machines

This check followed the reads from a leader and a witness, the shards' write buffers, the answers before the leader's own fsync, the
truncation by Pebble's flushed index and the sidecar's shared read fingerprints. It found no wrong answer, no lost write and no panic.
The recorder now also sends actions over many partitions, large values that make the Raft logs truncate, and guarded Redis pipelines.

A rehearsal on an earlier build found no wrong answer in 8.3 million events, but **the sidecar panicked** on the pipeline
`GET a, b, c, a` when the read of `c` was refused. "resp: skip finished reads before indexing the plan" fixed that.

The cluster had 3 storage VMs with 4 vCPUs, 3 gateway VMs with 3 vCPUs, two sidecars and TLS. Every power loss of a storage node came after
its log had been truncated. The table has every run of the unchanged build.

| Load | Cache | Faults | Events | Violations |
| --- | --- | --- | --- | --- |
| All shards busy, 230 s | 64 MiB | Full and one-way partitions of a leader together with a gateway; pauses; a flood; power loss of one, two and all nodes, and of a leader with a slow disk; an old and an empty disk | 7,846,213 | 0 |
| The same | Default | Partitions among storage nodes; pauses; a paused gateway and a gateway's power loss; power loss of all nodes after three splits and beside a slow disk, of two nodes, and of one in a flood; a disk from before the splits; an empty disk | 8,439,163 | 0 |
| One busy shard, the others idle | Default | Power loss of all nodes | 509,018 | 0 |
| The same | 64 MiB | The same | 536,652 | 0 |
| The same, with puts whose condition fails | Default | The same | 196,091 | 0 |
| All shards busy, 35 s | Default | A leader is deposed while a gateway is cut off or paused for about 1 s, four times | 1,242,011 | 0 |

The [promises and checks](#promises-and-counts) are as before, except for backups. The histories have 15,971,853 reads, 1,712,303 applied writes,
28,466 refusals and 119,370 unknown outcomes, all of which were decided. `kvbench run history` checked another 1,886,005 operations
in the first two runs, with no violation.

### Planted bugs

All 16 changes of `-mode plant` were reported. Two of the three bugs planted in the servers **passed at first**, which showed that the first four runs
might not reach that code. The last two runs were added for this reason.

| Bug | Missed by | Found by |
| --- | --- | --- |
| The Raft log is not synced | | Power loss of all nodes: 105,898 violations |
| Truncation takes every applied entry as flushed | Idle shards beside a busy one, probably because Pebble flushes by itself long before the truncation | Large puts whose condition fails, which fill the log but not the memtable: 7,627 violations. That was a temporary change to `writeBulkValue` |
| A read ignores its witness's term | A partition among storage nodes, and short pauses | The last run's faults: only 1 violation, so this check is weak for that rule |

### Gaps in service

A gap is a period of at least 0.7 s in which one of 48 counters had no acknowledged write. The VMs' speed varies between runs.

| Fault | Longest gap of one counter |
| --- | --- |
| One storage node loses power, pauses, is cut off from its peers, or returns with an old or empty disk | None; 1.2 s for a power loss in a flood |
| Overlapping short pauses of all storage nodes | 0.8 s |
| Power loss of two nodes | 3.4 to 3.6 s, ending 1.5 s after the restart |
| Power loss of all nodes | 3.6 to 3.9 s, ending 2.1 to 2.9 s after the restart |
| A gateway is cut off for 5 s, or loses power | 1.4 to 1.9 s |
| A gateway pauses for 3 s | 3.2 s |
| A flood | 2.6 s, by shedding. In one run shedding returned from 4 to 8 s after the flood's end |

During the gateways' faults, most slow writes were those of HTTP clients, which choose their own gateway and wait up to 1.5 s.
The rehearsal had recurring gaps of 1 s after a power loss of all nodes. They did not return after the three such losses with busy shards, and remain unexplained.

Not covered: the bounds on p99 and concurrency after a burst, wrong clocks, full disks, drains, more than three storage nodes, backups,
upgrades, `trust-survivors` and failures of the sidecars. No bug was planted in the answers before the leader's fsync, the write buffers or the sidecar.

## Lists, scripts and TTL changes, on one machine

**This check did not run on separate machines, nor on the last product commit, `10af2ba`.** The latest commit checked is `e60c588`.

| Promise | Check |
| --- | --- |
| A push is neither lost, repeated nor reordered | `RPUSH` returns a counter's values, and every element that is read is at the index of its push |
| A pop returns each element once, in order | Two consumers pop 1, 2, 3 and so on, directly and in scripts, until the list is empty |
| Scripts and `WATCH` lose no update and apply at most once | They read and then set three counters through two sidecars, beside plain increments. Unknown outcomes are repeated or resolved |
| Scripts that share a commit get their own replies | An unknown outcome is resolved by its ID and index |
| A TTL change keeps the value, and expires nothing early | A read of its version returns the previous write's value |
| An initial TTL is set once | `ExpiresAt` never changes |
| `SCAN` and scan ranges are complete | They return every finished ledger, or exactly the range |
| Named actions keep the other promises | A quarter of the pipelines are actions, some with a deadline of 1 to 15 ms |

The cluster had 3 storage nodes, 2 gateways, 2 sidecars under load, and TLS. Faults were drawn from SIGKILLs, pauses of one process or of a majority, and splits.

| Commit | Duration | Events | Violations |
| --- | --- | --- | --- |
| `832a7e7` | 45 s, 8 faults | 1,873,263 | 5,891: 60 as below, and the rest because storage did not yet implement TTL changes and initial TTLs |
| `7518f1a` | 100 s, 24 faults | 4,989,442 | 151, as below |
| `e60c588` | 25 s | 1,377,670 | 0 |

**`LPOP` in a script reported `the list is damaged` on an intact list** while another client popped it. The sidecar fetched the header and the
element at different moments, and did not validate the reads of a failed command. `KVGATE.ONCE` recorded that error as the reply. On `7518f1a`
145 replies had it. The other 6 reports were on the same queues, probably that error as `KVGATE.RESOLVE` returns it. `f6f679e` fixed it.

All 29 changes of `-mode plant` were reported in the history of `e60c588`. No bug was planted in the servers.

Not covered: power loss, partitions, old, empty and full disks, a flood, recovery from a burst, wrong clocks, backups, the upgrade to entry
version 3, and the admission of a named action as a whole. On `7518f1a`, whose run killed both sidecars, 219 Redis writes stayed undecided,
which weakens the at-most-once check of their keys.

## The check at `a135611`, on separate machines

This check covers everything in the previous section under power loss and partitions. It also follows the prefetching of Redis reads with
partition loads, the cached type check of a hash, the sidecar's reused goroutines, the gateway's poll of the cluster state, the export
from one snapshot per partition and the changes to admission. **It found no wrong answer, no lost write and no panic.**

The recorder had no check that a read of several fields is from one moment while the fields change in place. Now one write sets 40 fields of
a hash to the next generation, and under a hash tag also a list, a string and a key whose type alternates. Each value encodes its field.
`-export` adds every written key to the history as a read that lasts as long as the export, or as the backup that it was restored from.

```sh
go run ./test/recorder -mode check -export rows.jsonl -export-start-ms START -export-end-ms END
```

### Runs

The cluster had 3 storage VMs with 4 vCPUs, 2 gateway VMs with 3 vCPUs, and TLS. One VM with 8 vCPUs ran the recorder, the floods and two sidecars.
Except for the first old disk and the empty disk, a storage node also lost its witness with its power, as in a reboot. The VMs took 7.2 core-hours.
The table has every run of the unchanged build on them.

| Load | Cache | Faults | Events | Violations |
| --- | --- | --- | --- | --- |
| All shards busy, 260 s | 64 MiB | One full and two one-way partitions of a storage node together with a gateway; long and short pauses; power loss of one, two and all storage nodes and of a gateway; three splits; a disk from before them; an empty disk; a flood | 9,147,737 | 0 |
| The same, 250 s | Default | A storage node cut off from its peers, from both gateways, and with a gateway from everything; pauses of a gateway, a sidecar, one and two storage nodes; a killed sidecar; power loss of all storage nodes after three splits and beside a slow disk, of one in a flood, and of both gateways; 10% packet loss; a disk from before the splits | 9,004,295 | 0 |
| All shards busy for 35 s, then one for 40 s | Default, then 64 MiB | Power loss of all storage nodes in each phase | 1,288,568 | 0 |

Each of the first two runs had an export and a backup. Those of the first overlapped the power loss of one node and then of two, and those of
the second the splits and the power loss of all nodes. All four exited with 0, and both backups were verified and restored into a cluster with 5 shards.
No server logged an error, and every run ended fully replicated with no command.

| Promise | Count in the three runs |
| --- | --- |
| Keys are linearizable, and no acknowledged write is lost | 15,798,525 reads and 1,804,131 applied writes |
| A request ID applies at most once | 113,213 repetitions |
| A refusal has a retry hint and never applies | 75,081 refusals, which include aborts after `WATCH` |
| An unknown outcome can be decided | 155,728 unknown outcomes and 9,406 late resolves |
| Atomic batches, `MULTI` and scripts are whole | 338,637 comparisons |
| Batches, connections and pipelines keep their order; `MGET` is atomic | 54,871 batches, 76,084 pairs, 94,001 comparisons of guarded reads, 41,097 `MGET` |
| `HMGET` and `LRANGE` are from one moment | 192,975 and 84,480 replies |
| Pipelined `HGET`, `HMGET`, `LRANGE` and `GET` never go backwards | 132,908 sequences |
| A transaction of those reads is from one moment, with the right `WRONGTYPE` | 148,622 transactions, 68,296 with a key that changes its type |
| Pushes and pops are neither lost, repeated nor reordered | 64,397 pushes to lists, 31,046 pops |
| Scripts and `WATCH` lose no update | 86,192 and 10,061 applied writes |
| A TTL expires nothing early, a change keeps the value, and an initial one is set once | 3,973 expiries, 37,358 changes, 18,244 comparisons |
| Scans, scan ranges and `SCAN` are complete | 49,307, 11,086 and 395 |
| Tenants are separate | 4,860 attempts |
| An export or a backup has every earlier write, and each partition from one moment | Over 22,000 keys in each of the four |

116 Redis writes and scripts stayed undecided, all in the run that killed a sidecar. A write without an ID cannot be resolved once its
connection is lost, and it weakens the at-most-once check of its key.

### Planted bugs

All 35 changes of `-mode plant` were reported in the history of the third run. On one machine, an export that was dated 5 s too late gave 3,060
violations, and one without the rows of one sort key 697. Four bugs were planted in the storage nodes, the last three in runs of 25 s on one machine.

| Bug | Violations |
| --- | --- |
| The Raft log is not synced | 271,776 after a power loss of all storage VMs |
| A read keeps a hash's type check for the next key | 408 |
| A Redis read finds no row in a partition that it has just loaded | 481 |
| A cached Redis read ignores a concurrent commit | **None at first.** 6 after two hashes got frequent writes and transactions of 300 reads, which the runs above have. The check is weak for this race |

### Gaps in service

These are the merged periods in which some counter had no acknowledged write for at least 0.7 s. The VMs' speed varies between runs.

| Fault | Period |
| --- | --- |
| One storage node loses power, is cut off from its peers, loses packets, or returns with an old or empty disk | None |
| One storage node pauses | None in pauses of about 1 s and 9 s; 1.1 s at the end of one of 4 s |
| Overlapping short pauses of all storage nodes | 0.7 s |
| A storage node is cut off from both gateways | 0.9 s |
| Two storage nodes pause for 3 s | 3.5 s |
| Power loss of two storage nodes | 4.1 s, ending about 2 s after the restart |
| Power loss of all storage nodes, four times | 3.8 to 5.5 s, ending 2.7 to 4.4 s after the restart. The longest was during a backup and an export, just after splits |
| A storage node and a gateway are cut off from the other servers for 6 s | 2.5 to 2.8 s, and up to 1.2 s when the partition heals |
| The same, and from the clients too | 7.4 s |
| One or both gateways lose power; a sidecar is killed and restarts after 1 s | 1.8 s; 1.3 s |
| A gateway or a sidecar pauses for 3 s | 3.3 s |
| A flood of 10 s | 10.0 and 10.2 s, by shedding. In the first, at least 47 of the 48 counters had a write in every second, and shedding ended within 3 s of the flood |

While a gateway was cut off or paused, the slow writes were those of HTTP clients, which keep choosing it. SDK and Redis writes of the counters took
at most 1.0 s then.

Not covered: the bounds on p99 and concurrency after a burst, wrong clocks, full disks, drains, more than three storage nodes, changed addresses,
the upgrade to entry version 3, `trust-survivors`, `import` and `import-redis`, request records and short TTLs in a restored backup, faults during a
restore, and the admission of a named action as a whole. No bug was planted in the sidecar, the gateway or the export.

## The Python and Node packages, and the check at `853b1ff`

**`853b1ff` was checked on one machine only, with no violation.** Its only change to Go product code since `a135611`, the last commit checked
on separate machines, is in `internal/redis/resp/eval.go`.

The packages were first checked at `b1e00e1` on one machine, in runs of 20 s and 170 s with 46 SIGKILLs and pauses of storage nodes, gateways and
the sidecar. No write was lost or repeated in 463,260 stage runs, and the checker detected 33 of 33 planted errors. That check and a later review found four faults.

| Found | Fault | Fix |
| --- | --- | --- |
| Check at `b1e00e1` | After an unknown outcome, a rerun that got `NOSCRIPT` or the `ERR` of a refused `KVGATE.ACTION` raised `CommandError` although the write had applied | `9faa41c` |
| Check at `b1e00e1` | An unanswered `resolve` raised an inconsistent error without its request ID | `9faa41c` |
| Review of `ef97938` | A resent transaction with `EVALSHA` and an uppercase SHA got `IDCONFLICT` from a sidecar without the script although it had applied | `503583d` |
| Review of `ef97938` | `resolve` returned true for a command that ran and failed | `853b1ff` |

Two runs at `853b1ff` shared 12 cores. Each ran once, and no server logged an error or a panic.

| Clients | Faults | Record | Violations |
| --- | --- | --- | --- |
| SDK, HTTP and Redis (`test/recorder`), 60 s | SIGKILL of one and of all storage nodes, a gateway and a sidecar; short pauses; two splits; an old and an empty disk; a flood | 1,316,690 events, and an export and a restored backup taken under load | 0 |
| Python, synchronous and asynchronous, and Node, 100 s | 23 faults: SIGKILL of one, two and all storage nodes, one and both gateways and the sidecar; pauses of each role; SIGTERM of the sidecar. Then SIGKILL of every server before the final reads | 252,645 stage runs | 0 |

| Promise of the packages | Count at `853b1ff` |
| --- | --- |
| No acknowledged write is lost; a write applies at most once | 187,529; 193,251 writes |
| A refused write never applies | 111,403 writes |
| An outcome stays unknown, with the same request ID, until a final reply | 84,287 reruns; 46,171 writes with an unknown outcome |
| The answer of `resolve` is final, and an unanswered one has the request ID | 15,211 and 6,614 calls |
| Reads are current, and a stage keeps its order on a key | 93,802 reads and 31,639 pairs |
| A stage that first runs after its deadline fails with `DeadlineExceededError` | 23,580 runs |

The checker reported all 12 errors that were planted in this record for the first two faults. Without load, direct reproductions of the first, third and
fourth fault give the documented result; the third ran from Python only. The error of a resolved write that failed is raised by the call's
result and not by `run`. A script that fails after a write keeps that write, and its `resolve` raises the script's error.

Not covered at `853b1ff`: separate machines, power loss, network partitions, packet loss, and everything that the previous section does not cover.
The packages were never checked on separate machines, and the last two fixes were checked only by their reproductions, without load.
The packages' load generator and checker are not in the repository.

## The checks at `3a97d69` and `be0bb82`, on separate machines

These checks follow the SDK clients' shared overload controller and the changes to which storage nodes' levels a gateway applies.
**They found no wrong answer, no lost write and no applied refusal. One documented time was missed:** at `be0bb82`, a storage node that lost 10% of
its outgoing packets kept its leaderships for 6.8 s, where the guarantees say about 2 s. At `3a97d69` it lost them within about 2 s, but was judged
slow only after 3.3 s. Each is one trial, and the cause is unknown. A node that was cut off from the gateways was evicted within 1 s, three times.

The cluster had 3 storage VMs and 2 gateway VMs with 3 vCPUs each, and TLS. One VM with 7 vCPUs ran the recorder and two sidecars, and one with 3 the floods.
The VMs took 7.0 core-hours. A temporary change spread the recorder's actions over four more SDK clients in its process, and over 370 that it closed after one action.
The table has every run. No server logged an error, and every run ended fully replicated with no command.

| Commit | Faults | Events | Violations |
| --- | --- | --- | --- |
| `3a97d69`, 175 s | Power loss of one, two and all storage nodes and of a gateway; full and one-way partitions; pauses of one and two storage nodes and of a gateway; two splits; a disk from before them; an empty disk | 5,333,010 | 0 |
| `3a97d69`, 200 s | A storage node cut off from the gateways; packet loss; the recorder on one CPU; three floods, during which a storage node was cut off from the gateways, lost power or paused, and all lost power | 6,178,122 | 0 |
| `3a97d69`, 45 s | The recorder shares one CPU with six busy loops for 15 s | 979,119 | 0 |
| `be0bb82`, 240 s | Power loss of one and two storage nodes; a partition; a pause; two splits; an old and an empty disk; packet loss; the busy loops; two floods, during which a storage node was cut off from the gateways, all disks were limited to 20 MiB/s, and one and all storage nodes lost power | 6,711,715 | 0 |

| Promise | Count at `3a97d69` | Count at `be0bb82` |
| --- | --- | --- |
| Keys are linearizable, and no acknowledged write is lost | 10,111,941 reads and 1,150,515 applied writes | 5,441,547 and 589,376 |
| A request ID applies at most once | 71,683 repetitions | 33,803 |
| A refusal never applies | 95,167 refusals, 73,933 of them for overload | 95,678 and 83,467 |
| The same for the SDK's own shedding | 1,740 of those, all in the third run | None occurred |
| An unknown outcome can be decided | 105,813, all decided | 57,458, all decided |
| Atomic batches, `MULTI` and scripts are whole | 212,830 comparisons | 113,016 |
| Scans are complete; a TTL expires nothing early; tenants are separate | 31,499; 2,886; 3,515 | 17,876; 1,672; 2,087 |

The recorder's checks of order, lists and reads from one moment ran too. All 35 changes of `-mode plant` were reported in the history of the third run.
No bug was planted in the servers.

The next table has the longest period in which one of 48 counters had no acknowledged write, from 0.7 s. The VMs' speed varies between runs.

| Fault | Longest gap of one counter |
| --- | --- |
| One storage node loses power or packets, pauses, is cut off from its peers, or returns with an old or empty disk | None |
| A storage node is cut off from both gateways | 0.9 s, and none when it is reconnected |
| Two storage nodes pause for 3 s | 3.5 s |
| Two or all storage nodes lose power, and restart after 2 s | 4.4 to 4.9 s; 5.8 and 6.7 s in a flood |
| A storage node and a gateway are cut off from the other servers for 5 to 6 s | 1.9 and 2.1 s, and up to 1.7 s when the partition heals; 6.3 s if it is one-way |
| A gateway loses power; a gateway pauses for 3 s | 1.4 s; 3.2 s |
| A flood with a fault of one storage node | Up to 3.8 s. The recorder's SDK refusals for shedding fell below 10 per second within 2 s of each flood's end |

During the faults that involved a gateway, only HTTP writes of the counters were slow. SDK and Redis writes took at most 0.4 s.

Not covered: the SDK's own shedding at `be0bb82`, and shedding for a follower's compaction debt, of which that run showed no sign with at most 7 sublevels in level 0.
Nor were the bounds on p99 and concurrency after a burst, wrong clocks, full disks, drains, more than three storage nodes, changed addresses, upgrades,
`trust-survivors`, backups, exports, imports, failures of the sidecars, and the Python and Node packages. The floods' own writes are not recorded.

## The check at `a9bf707`, on separate machines

**A model that did not write the code found no wrong answer, no lost write and no applied refusal.** The VMs, TLS and recorder were set up as in the previous
check, and took 3.6 core-hours. The table has every run. No server logged an error, and both runs ended fully replicated with no command.

| Run | Reads | Applied writes | Refusals (for overload) | Unknown outcomes, all decided | Violations |
| --- | --- | --- | --- | --- | --- |
| SDK, HTTP and Redis, 175 s: power loss of one, two and all storage nodes; a partition; a pause; a split; an old and an empty disk; a flood, during which one and all storage nodes lost power | 2,806,740 | 314,188 | 16,245 (10,280) | 34,066 | 0 |
| A temporary SDK workload, 50 s: actions of 60 stages with a 2 s timeout; storage nodes on one CPU each; 8 workers, and 1,000 more for 25 s, during which one storage node lost power | 2,428,033 | 254,498 | 66,915 (66,474) | 2,998 | 0 |

The first run also checked 19,757 repeated request IDs, 55,567 atomic groups, 9,292 scans, 1,120 expiries and 1,350 calls to a foreign namespace. All 35 changes
of `-mode plant` were reported in its history. A counter's longest gap was 4.3 to 6.5 s after two or all storage nodes lost power, 1.2 s after one did in the flood,
and once 0.8 s with no fault. About 2 s after the flood ended, storage shed ordinary load for about 3.5 s: 2,575 SDK writes were refused, and the cause is unknown.

In the second run, 1,954 actions completed, and 57% of the successful stages belonged to actions that failed later. At most 8 actions per second completed in the
first 3 s of the burst and in the 3 s after the power loss, and 19 to 174 in its other seconds. An action took about 1.3 s without the burst. No earlier commit was compared.

Not covered: faults of gateways and sidecars, packet loss, one-way partitions, the SDK's shedding for its own CPU, and the rest of the previous check's list.
The stage count that the storage nodes estimated was not observed. No bug was planted in the servers.

## The check at `2895b8f3`, with a shard key, the cache and the feed

**A model that did not write the servers found no lost write and no wrong answer.** It wrote a new recorder and checker, which share no code with kvbench or the earlier checks and
are not in the repository. All processes ran on one machine, without TLS. The check found five lesser defects, which are [below](#findings-of-this-check).

### Method

SDK, HTTP and Redis clients share 48 partitions of a namespace that has a shard key, two cached prefixes and a feed. Every value and every increment's delta is the ID of its write.
A delete follows a put that only it can remove. So each change of the feed belongs to exactly one write.

After the last fault the checker reads the whole feed, and takes it as each partition's serial order. It then builds one graph: a change precedes the next, a read lies between the change that it saw and
the one that replaced it, and a step of a batch or pipeline follows the previous one. The record is linearizable if that graph has no cycle and no node must take effect after its response.
That needs no search, and a wrong feed contradicts the reads. It is stricter than the promise, because it orders all keys of a partition.

### Promises

The counts are those of four runs, with 3, 5, 7 and 15 storage nodes and up to 21 gateways. They had 127 faults, 37 splits, 3 finished drains and 4.2 million recorded operations.

| Page | Promise | Checks |
| --- | --- | --- |
| Brief, guarantees | An acknowledged write is applied; the final rows equal the feed's | 806,335; 33,404 |
| | A read is current, and no key goes back | 2,037,433 rows |
| | Versions increase, also across deletes and splits | 898,946 |
| | A write applies at most once, and none that nobody sent | 809,437 |
| | A later retry, with a native, UUIDv7 or opaque ID, returns the first result | 42,713 |
| | A refusal is never applied; it has a retry hint | 452,673; 1,497,226 |
| | A resolve or retry decides an unknown outcome; a fence holds | 3,595; 947 |
| | A TTL ends no row early, and an expired row stays absent; it ends at most 2 s late | 129,556; 67,615 |
| API, SDK | A write has exactly its effect and result, also an atomic batch, `MULTI` or a script | 809,183 |
| | A condition succeeds or fails rightly | 22,502 |
| | An SDK page, `HGETALL` and `HMGET` are snapshots | 67,630 |
| | A batch keeps each key's order | 363,602 |
| | Appends are in commit order, and a reader of the tail misses none | 32,528; 1,150,829 |
| Redis | A pipeline keeps its order across partitions; `MGET` is atomic across them | 295,376; 15,422 |
| Redis, SDK | What must follow a refused write is refused | 234,329 |
| Gateway cache | A cached read is current, also while the prefixes change | 1,174,847 rows |
| Change feed | Six live consumers, on three interfaces, get every change once and in order | 1,832,505 |
| | A caught-up page has every earlier acknowledged write | 372,627 |
| Continuous backup | A restore has a prefix of each partition, with every write acknowledged before `--at` and none started after it, within 2 ms | 576 scans of 12 restores |
| Standby | It shows a prefix and never goes back; a switchover loses no row | 16,790; 20,694 |
| Configuration | Partitions with one shard key keep their own rows and order | All of the above |

The faults were SIGKILL, SIGTERM, a reboot and a pause of one node; a pause of two; the loss of all storage nodes or all gateways; an empty and an old disk; a kill, pause or partition of the first data shard's
leader; partitions of a node, a gateway or a zone; a one-way partition; packet loss and resets; kills and pauses of sidecars; kills of the backup and replication workers; a drain; a tenant limit; a slow node; and bursts, also with a kill.
Splits and changes of the cached prefixes overlapped them. Nine runs of earlier commits had 260 more faults. One of those used the race detector, and another's coverage showed that the pauses of cached keys,
local shedding and the probes of passive gateways all ran.

**The checker can fail.** It reported each of 37 errors that were planted, one at a time, in a correct record, under the expected promise. No bug was planted in the servers.

### Findings of this check

| Finding | Evidence | State |
| --- | --- | --- |
| A node that was cut off from all gateways was never evicted if only gateways outside the sample had traffic | With traffic on one of 45 gateways, writes still failed after 30 s in 3 of 4 runs. beb1449a took 1.2 s | Fixed: 2.2 s |
| The first rule of reach let a minority of the actions overload a node in their second stage, and then refused them midway | 18%, 6% and 13% of them broke, against none before that rule | Fixed: none broke |
| The SDK's own `unavailable` had no retry hint, as when no gateway answers | 289 times in one run | Fixed. The SDK's tests now require a hint of every refusal that they expect |
| Concurrent scripts and pipelined commands can share a change, which has only each row's last value | 254 scripts had no change of their own | The page now says so. The checker requires their replies to lead from one sum to the next |
| The pause of a hot cached key also delays the writes that a client has merged with it | Their p99 rose from 31 to 288 ms, and to 69 ms with the later pause | Open: `TestExpectedFailurePausedWriteDelaysMergedWrites` |

### Other checks of that commit

| Check | Result |
| --- | --- |
| Local shedding: 4,000 actions a second for the users of one of 9 nodes | 58% of their actions were refused and 3% of the others, all at the first request |
| The same random Redis and HTTP writes, with purges, expiry, lists and type changes, in a cached and a plain namespace | No read differed in 4,682 steps |
| `kvbench run faults`, seeds 73101 to 73103 | 56 faults each, and no wrong answer |
| The simulation on 2,000 new seeds: 700 plain, 700 with a shard key, the cache and the feed, 400 without the feed, and 200 with a standby | All passed |
| The 123 short reproduction scripts of earlier bugs | 121 pass. One shows the known second group. The other sends `SPLIT`, and passes with `SPLIT-TRANSACTIONS` |
| A repair whose snapshot takes 31 minutes, at `8032ac6d` only | It finished without a restart |
| `make test-upgrade` | It passes. It compares the value of every row of its workers, at most about 1,500, but no version |
| A rolling upgrade from beb1449a under writes, with 360,000 rows and 900 Redis keys | No value, version or expiry time differed, also with each node stopped. 33,980 retries got their first results. A planted difference was reported |
| The new TLS record layer, at an earlier commit: padding, small fragments, resumption, data behind `Finished`, ciphertext in single bytes | Python and OpenSSL got the right bytes. `TestPromisesOverSDKAndRedis` passed 14 faults over TLS |

Not covered by the record: power loss, wrong clocks, full disks, TLS, the bounds after a burst, lists, `WATCH`, hash tags, purges, `trust-survivors`, promotion without the source, and the Python and Node packages.
The backup's first base was nearly empty, so the restores came mostly from its log.

### Changed tests

| Change | As strict as before? |
| --- | --- |
| Three tests of an earlier controller were deleted (`f46bc651`) | Yes for supported releases: they tested deleted code for entry version 3. `cases_removal_test.go` now has the same three situations under versions 4 and 5 |
| Go tests replaced `check_handshake_flood.py` (`7bfb056b`) | Almost. They caught four planted bugs of the host queue, and the script passed three times. They do not cover the CPU time of real handshakes on three ports |
| The same commit changed the bounds of `TestPoolThatNamesNoActionsFinishesTheAdmittedOnes` | One is stricter (90% finish, from 85%) and one looser (two thirds may start, from a half) |
| Go tests replaced `check_flood_delays_tenants.py` | Almost: their CPU is modelled. The script passed twice, with a p99 of 2.6 and 3.0 ms against 1.2 |
| The test of the stall allowance | It had lost its check of the results, which is back |
| Injected values replaced test hooks; the tests of the TLS buffers, pacing, lookups and HTTP rounds | Yes, by reading |
