# Concurrent `KEYS` starved each other, with no time limit

**Found by** the model-run test of key listings. It is a regression against bddeed1.

**How it showed.** 64 connections looped over `KEYS` on 20,000 keys. The median took 5 to 7 s against 1.5 s with bddeed1, and the slowest returned only when
the others had stopped.

**Cause.** By reading, the listings of different connections share a request, which gets one page, and the others return their own start. Such pages did not
count toward the limit of `KEYS`.

**Fix.** Partly fixed. `KEYS` is refused as overloaded once it has not advanced for `--timeout`. The retries still have no fairness; a request for each listing
would give that, and is not built.

**Test.** `resp.TestKeysIsRefusedAfterTimeoutWithoutProgress`, and `kv.TestExpectedFailureLaterListingsOfRequestDoNotAdvance` for the rest.

**Cost.** None measured.
