# A read that waited for a modelled CPU outlasted its test

**How it showed.** `TestBusyLeaderKeepsAPopularRowCachedBetweenWrites` ended the whole test process with "main bubble goroutine has exited but blocked goroutines remain", in 1 of 60 runs.

**Cause.** `simnet.Processor` made a read sleep for its CPU time, and closing the connection did not end that sleep. Virtual time stops when a test returns. The other tests with a modelled CPU sleep in their cleanup.

**Fix.** `Close` ends the wait. 0 of 60 runs failed, which by itself shows little. `TestCloseEndsTheWaitOfAReadForTheCPU` checks the cause directly.
