# Clients with their own Network time out in a process that is short of CPU

**Found by** a model's review of [client-overload.md](../client-overload.md), which left them out of its fix.

**How it showed.** A shortened `overload-starved-service` ran on four busy cores, with `Config.Network` set to plain TCP in its 12 clients. In three runs it broke 8.8, 5.4 and 0% of the actions,
with an admitted p99 of 1,966, 1,966 and 1,606 ms, and did not recover in the 6 s after the burst.

**Cause.** Each such client had its own controller for the one run queue. The exception existed for simulated hosts, whose `synctest` bubbles cannot share a goroutine or a clock.

**Fix.** Only a client in a bubble has its own controller. It knows that from `time.Now`, which has no monotonic reading there. That is the runtime's behaviour and not a documented one, so the test checks it.
An interface by which a simulated network opts out would have broken users' own `synctest` tests.

**Measured** with the first two seeds: nothing broken, 778 and 680 ms, and recovery in 0.25 s.

**Test.** `client.TestClientWithOwnNetworkSharesTheLoadUnlessTheClockIsFake`. **Cost.** None.
