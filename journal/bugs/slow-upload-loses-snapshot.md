# A backup never finished if an upload took over a minute

**Found by** the model-run test of operations.

**Symptom.** At 230 KiB/s the first file was uploaded 8 times, and the command then called the cluster unavailable.

**Cause.** A node closes a snapshot that is unused for a minute, and only the wait for `--max-rate` kept it open.

**Fix.** One keep-alive covers the whole visit of a snapshot, and so also an export into a blocked pipe.

**Test.** `TestBackupKeepsItsSnapshotDuringSlowUpload`.

**Cost.** An export whose reader hangs holds its snapshots until it is stopped, or until a full disk makes the node end them.
