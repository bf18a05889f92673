# The gateway cache stopped for a moment every second in a large cluster

**Found** by counting frames. With one warm gateway, `chat-declared` took 85 frames per action on 3 storage nodes and 92 on 24, where the cache hit only 90% of its reads.
The misses continued when all 300 shared keys of a smaller run were cached. The first guesses, an uncached hot key and a contended tenant, were wrong: a log of the misses showed that the gateway's set of pairs was empty for about 100 ms at a time.

**Cause.** With more than 13 nodes, the leader of the invalidation log pushes to groups. Its loop wakes their pushers every 100 ms, and each wake restarted the timer of the idle push, which runs for 250 ms.
So without writes to cached keys, no group got a push. After 1 s every node counted as silent, and the leader removed all pairs. The push of that removal was answered, and the next check listed the pairs again.
No read was stale, because a gateway without pairs asks the leaders.

**Fix.** Only a push or the timer's own expiry restarts the timer. `sim.TestCacheKeepsHittingWithoutWrites` failed after 0.9 s before the change.

| 24 nodes, 300 shared keys, 40 actions/s | Hit ratio | Frames per action |
| --- | --- | --- |
| Before, four runs | 0.90 to 0.92 | 91 to 92 |
| After, one run | 1.00 | 84 |

**Why no test saw it.** No test with groups counted hits during a pause in the writes, and `service-declared` and `drill` write cached keys continually.
