# A rejected `EXEC` left its transaction open

**Found by** the model-run test of the Redis protocol.

**Symptom.** After one transaction with an empty or overlong request ID, all later stages of a Python or Node client failed.

**Cause.** `KVGATE.ONCE id EXEC` was rejected before the sidecar looked at the `EXEC`, so the pooled connection stayed inside `MULTI`. So did an `EXEC` with an extra argument.

**Fix.** Every rejection of an `EXEC`, plain or wrapped, ends the transaction with `EXECABORT`, as in Redis.

**Test.** `resp.TestRejectedExecEndsTransaction`.

**Cost.** None.
