# The test of many readers of a large value required speed of the machine

**Found by** the model-run search for flaky tests.

**How it showed.** On four oversubscribed cores, `TestManyReadersOfOneLargeValue` failed with "no large read was served" in 3 of 20 runs. In one run, 17 of 26 small actions were refused, where 19 are allowed.

**Cause.** The test, not the product. Its flood lasted 2 s of real time, in which a starved machine has to open 2,000 connections. Even a small action then took up to 2.6 s.

**Fix.** The flood lasts at least 2 s, and then until a large read has been served and at most 3/4 of the small actions have been refused. The test fails if that does not happen within its timeout.
Small actions after the end of the flood do not count any more. The limits on memory and on the kinds of failure are unchanged, and `sim.TestFloodSparesOtherCalls` requires served reads within 2 s of simulated time.
On the same cores it passed 24 of 24 runs, at most 1.1 s after the 2 s, and 8 of 8 with a flood of 12 s, one of which needed 38 s more. With the race detector, where the old test failed too, it passed 15 of 15.

**Test.** `TestManyReadersOfOneLargeValue`.

**Cost.** None.

**Review.** A second model planted a starvation of large reads, and one of small calls, for 10 s. This test misses both, unlike its earlier form, and `sim.TestFloodSparesOtherCalls` detects both. The bound on time is therefore kept only there, where the load of the machine cannot affect it.
