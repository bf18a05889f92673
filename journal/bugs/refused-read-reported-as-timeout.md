# A refused read was reported as a timeout

- **Found by** the model-run test of the SDK. 1,060 of 7,918 large gets matched `context.DeadlineExceeded` with 28 s left, and had no retry hint.
- **Cause:** a response refused its first reads and skipped the others. A skipped read that ran out of retries counted as unanswered.
- **Fix:** if a response serves nothing, its skipped reads get its refusal.
- **Test:** `TestReadSkippedBehindRefusalIsRefused`.
- **Cost:** none.
