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
[figures](../docs/benchmarks.md#redis-scripts) show what sharing gains: 13 to 19 times the rate. Sharing a commit among several IDs would need
several records per program, and was not built.

A conflict returns the current rows. The loser thus skips a fetch that the winner needs, which lets it overtake. A random backoff was rejected
without a measurement: it makes the loser later still.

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
