# Redis scripts and WATCH

Locks and rate limiters need `EVAL`. A script must not run in the state machine, where it would have to be deterministic and could stall a shard.

## Where the commands run

1. Send the commands so far to the leader as a dry run at each `redis.call`. Not built: the work is quadratic, and each script on a contended key
   takes one round trip per command.
2. Fetch whole keys. Not built: `RPUSH` on a long list would fetch the list.
3. Fetch rows as `rediscmd.Machine` asks for them, and make each fetch a condition of the commit. Chosen. A missing row counts as absent and the
   command runs again, so one fetch gets many rows.

Conditions compare values, not versions, because a script cannot tell the difference. The commit has the write commands, not rows, so that no client can
store a malformed list. It has the script's clock too, which is why `PTTL` and `TIME` never conflict. With that clock, a row from `SET PX 1` could expire
between two commands of the commit, so both sides use the same overlay.

A conflict leaves no record, and values can return. So a delayed duplicate of a conflicted attempt could apply later. All attempts therefore share one
ID, and the sidecar fences it before it answers `TRYAGAIN`. It must not fence a client's ID, hence `OUTCOMEUNKNOWN` there.

A wrong guess: limit errors were taken to need no validation. But a list's header and element come from two fetches, and a pop between them gave the
limit error for a damaged list, in about 1 of 10 scripted pops under contention. The promise check found it. The reads of a failed command are now
conditions too, as many as fit in a program.

## A contended key

Scripts of one partition queue in the sidecar and share a commit. Scripts with their own request IDs queue without sharing, so the
[figures](benchmark-history.md#redis-scripts) show what sharing gains: 13 to 19 times the rate. Sharing a commit among several IDs would need
several records per program, and was not built.

A conflict returns the current rows. The loser thus skips a fetch that the winner needs, which lets it overtake. A random backoff was rejected
without a measurement: it makes the loser later still.

## Many sidecars on one key

Each application pod has a sidecar, so a global rate limiter has as many optimistic writers as pods. With 32 sidecars at 400 scripts/s, up to 4% failed and p99 was 1.6 s.

| Option | Why not |
| --- | --- |
| Run scripts in the state machine | Lua, with its floating point, would become part of the log's format, and a slow script would stall every replica |
| The leader gives sidecars turns, by holding back fetches | Needs no new protocol, but each turn is a fetch and a commit through a gateway, 2 to 3 ms, so one key is saturated at about 400 scripts/s |
| The leader runs each script and commits it alone | One commit per script, about 500/s |
| The leader chains one conditional program per script, each on the predicted result of the last | Needs no new rule, but validates and runs the shared rows once per script |
| **The leader runs the sidecar's batches, and the commit records each request ID** | Chosen |

Only the last was built. The same package now serves both places. The leader takes only cheap scripts, so a tenant's heavy ones still use that tenant's own CPUs, and a cluster in
the middle of an upgrade is just a leader that declines. The call is an envelope inside an ordinary Redis write, which gateways of the previous release pass on.

A decline proves nothing about a hedge or a retry of the same call, so the sidecar continues under the same request ID. For the same reason a leader commits a record even
for a script that wrote nothing: a retry of "delete the lock if it is mine" would otherwise answer 0 after its first attempt had answered 1. Scripts that name no write command avoid that cost by
staying in the sidecar.

`INCR` and a first `PEXPIRE`, in an open loop over 32 sidecars. All processes shared 4 cores; three alternating runs of 4 s:

| Scripts/s | Keys | Build | p50, ms | p99, ms | Errors |
| --- | --- | --- | --- | --- | --- |
| 400 | Distinct | On the leader | 2.1, 2.0, 3.0 | 3.7, 3.3, 8.6 | 0, 0, 0 |
| 400 | Distinct | beb1449a | 3.0, 2.2, 2.2 | 10.1, 3.7, 8.0 | 0, 0, 0 |
| 400 | One | On the leader | 1.8, 1.8, 3.0 | 10.4, 3.8, 7.3 | 0, 0, 0 |
| 400 | One | beb1449a | 4.9, 2.9, 2.5 | 258.7, 160.1, 20.7 | 3, 1, 0 |
| 2,000 | Distinct | On the leader | 2.6, 3.1, 6.1 | 10.5, 11.8, 36.1 | 0, 0, 0 |
| 2,000 | Distinct | beb1449a | 7.5, 6.0, 10.4 | 27.5, 24.5, 37.2 | 0, 0, 0 |
| 2,000 | One | On the leader | 2.0, 2.1, 3.9 | 5.2, 6.5, 8.4 | 0, 0, 0 |
| 2,000 | One | beb1449a | 434.2, 382.2, 502.3 | 1909.4, 1726.3, 1918.6 | 455, 216, 496 |

The report's 400 scripts/s hurt less on this machine than where it was found. A rolling upgrade from beb1449a under 200 scripts/s on one key, sidecars first and gateways last, had no error, and
returned each of 5,137 counts once.

## WATCH

Versions miss a key that is created and deleted. The leader's removal counters are not replicated. A replicated counter per shard would abort on any
delete, and a tombstone per key would cost every delete a write. A bounded list of watches in the shard's state costs nothing while it is empty,
at the price of `WATCH` being a write. Its bounds aborted transactions that nobody had disturbed, so [rows replaced it](bugs/watch-aborts-without-write.md).

## Lua

gopher-lua is Lua 5.1 without cgo. It has no allocator hook, `t[6e7] = 1` allocates every slot before it, and its pattern matcher cannot be
interrupted. So the syntax tree is rewritten to charge allocations, and the matcher is ours. Its source also differs from Lua where results matter: it reads `"010"`
as octal and formats numbers with Go's rules. `PCall` itself panics on a stack overflow in a tail call, which the test of the limits found.
A worker process with a memory limit would need none of the charging, but would add a round trip to each `redis.call`.

The rewriting did not last: gopher-lua's compiler gave wrong results, and [an evaluator](bugs/lua-and-keeps-old-value.md) replaced it.

## The clock and the leader's limits

The clock is the storage node's, in milliseconds, and stands still during a run. A TTL starts then. The clock is never earlier than a write that
the script sees: a script that uses it runs again, on the rows that it has fetched, if a fetch came later. It does so too if its commit comes over 2 s later.
If the time selects the keys that it reads, it fetches them twice and takes about 2.5 times as long. An unconditional `SET` of a new key is no read.

On the leader a script has 50 ms in Lua and 250 ms with its commands, and a storage node gives scripts at most half of its CPUs.
A script that was cheap the last time can join a [batch](../docs/redis.md#pipelines), in which the leader runs it even past those limits, but for at most 1 s with its commands. After that it gets `ERR`, and has not applied.

The sidecar renews a watch every hour, and a watch lasts through 23 hours without a renewal.
