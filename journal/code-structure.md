# Test hooks, large types and duplicates

**Problem.** A design review of beb1449a found hooks that only tests use, three types with several jobs each, and helper functions that were written more than once. The features that followed made all three types larger.

## Test hooks

| Hook | Replacement | Rejected |
| --- | --- | --- |
| `Store.afterPart`, `Store.partBytes` | `Batch.AllowParts` takes the function that ends a part. A test ends no further part and drops the batch, which leaves the disk as a crash does | Applying a prefix of the entry. A request's work allowance depends on its size, so the prefix could have other results |
| `ReadPathLeader`, `ReadPathFollowers`, `HotPartitionsEager`, `HotPartitionsOff` | `gateway.ReadConfig` takes a function and an interface. The variants are in `testing/readpolicy` | Passing the plan by pointer, which would move it to the heap for each request |
| `cli.Hooks`, in a context value | `cli.RunWithStarter` takes a `NodeStarter` | |

## Methods outside tests

| Type | beb1449a | Before the split | After | Moved to |
| --- | --- | --- | --- | --- |
| `replica.Replica` | 171 | 188 | 160 | `publishedState` 16, `memberView` 12 |
| `resp.session` | 95 | 107 | 22 | `clientState` 63, `sequencer` 23 |
| `gateway.execution` | 82 | 108 | 100 | `admittedRequest` 9 |

The groups came from listing the fields and methods that each method uses, and taking the sets that need nothing outside themselves. The compiler now checks that a method which other goroutines call
on `publishedState` cannot reach the Raft state. All but `memberView` are embedded, so the outer types still expose their methods.

What remains of `Replica` and `execution` has no such set of any size. Elections, recovery and proposals all use the Raft node and call each other, and nearly every step of an execution changes its tasks under one mutex.
Separating them means returning decisions as values, as `replica/election` and `gateway/readplan` do, which is a redesign. `kv.Batch` (88 methods to 174), `storage.Node` (88 to 119) and `gateway.Gateway` (86 to 107) were not split.

## Duplicates

A search for six equal lines found few real pairs. Comparing function names across packages found more: four ways to replace a file became `atomicfile`, and three functions named `addJitter` became `jitter`.
Those had three different ranges, which the names now say. Some copies of a few lines stay because their packages may not import each other, such as `notify` and `appendSized`.
The counters of `load.Summary` are still added in two places, since a shared struct would change the files that the generators of `kvbench` write.

## Advice of the review that was not followed

- Lua's trigonometry stays, because Go's `math` differs from Valkey in 10 to 36% of its results ([the bug](bugs/lua-trigonometry.md)).
- The cleanup process starts with every cache size ([off-heap memory](off-heap-memory.md)).
- The TLS memory bound was kept, [without reflection](tls-records.md).
