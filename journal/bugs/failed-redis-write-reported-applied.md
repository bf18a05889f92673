# After a day, a failed Redis write with an opaque ID counted as applied

**Found by** the model-run test of the core.

**How it showed.** 26 hours after `KVGATE.ONCE order-1 RPUSH` had got `WRONGTYPE`, its resend got `RESULTEXPIRED`, which means applied. So did a `SET
NX` that had returned null.

**Cause.** A Redis error is a reply inside a successful result, and the permanent record of every success was `result_expired`.

**Fix.** Under entry version 4 the permanent record keeps a null, a 0, or the first word of an error. It depends only on the reply, so a restore
derives the same record. Earlier records cannot be corrected once their reply has expired.

**Test.** `TestRedisWriteThatDidNothingKeepsItsOutcome`.

**Cost.** About 60 more bytes for an error. That a reply was 0 is kept permanently, also if it was a counter's value.
