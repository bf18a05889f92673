# A refused `WATCH` aborts a later transaction of redis-py (kept)

**Found by** the model-run test of the clients. bddeed1 behaves the same.

**How it showed.** `transaction()` raised while the gateway was paused. After the pause, and 100 successful commands, an unrelated `pipeline()` on that connection got `EXECABORT`, in 2 of 2 runs.
In 70 s with pauses and restarts, 31 calls of `transaction()` failed this way and 830 succeeded.

**Cause.** A refused `WATCH` [fails the connection's next `EXEC`](../redis-ordering.md#refused-connection-state), with no time limit. redis-py counts a connection as watching only after a successful `WATCH`, so it returns it to the pool without `UNWATCH`.

**Why it stays.** The sidecar cannot tell that transaction from one of a client that ignored the error, which would commit without its condition.

**Change.** [redis.md](../../docs/redis.md#refused-connection-state) names the effect, and says to run the transaction again.

**Test.** `resp.TestRefusedWatchAbortsTheNextTransaction` checks the rule.
