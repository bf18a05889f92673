# `KVGATE.ONCE id EXEC` ignored its ID if the transaction only read

**Found by** the model-run test of the client packages.

**Symptom.** A resend returned new values, and `KVGATE.RESOLVE` said `not_applied` for an `EXEC` that had succeeded.

**Cause.** Only a program with a write went through the log and got a request record.

**Fix.** A transaction on a partition is recorded whenever it has an ID. The packages create an ID only for a transaction that writes.

**Test.** `resp.TestTransactionOfReadsIsRecordedUnderItsID`.

**Cost.** Such a transaction takes a commit and stores its replies. Older packages give every transaction an ID, and pay that.
