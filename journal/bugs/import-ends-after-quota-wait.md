# After a wait for a quota, an import ended at its first retryable failure

**Found by** the model-run test of recent fixes, as a gap in the [first fix](import-starves-under-quota.md).

**How it showed.** At 8 calls per second, a second import fenced one write of the first, which exited with 6 after 139 s.

**Cause.** The waits had used up the timeout, and another was granted only if the last failure was an overload.

**Fix.** Another timeout is granted if any attempt met only an overload and the import has advanced.

**Test.** `TestSenderRetriesAFailureThatFollowsAnOverload`.

**Cost.** An outage that follows an overload can last twice `--retry-timeout` before the import ends.
