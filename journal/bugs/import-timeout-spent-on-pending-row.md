# An import's wait for its pending row used up the batch's retry timeout

**Found by** a model-run test of the clients and connectors, as a gap in an [earlier fix](import-ends-after-quota-wait.md).

**How it showed.** At 8 calls/s and with one lane, a pause of 9 s ended an import with exit code 6, after one attempt of the batch.

**Cause.** The put of the pending row met the quota first, and waited inside the batch's first attempt, so the batch's deadline passed without any failure of its own.

**Fix.** The pending row is stored in a step before each attempt, whose time does not count. That step has its own timeout.

**Test.** `TestWaitOfThePendingRowLeavesTheWholeRetryTimeout`. The tester's script exits with 0.

**Cost.** An outage that begins while a pending row is stored can last twice `--retry-timeout` before the import ends.
