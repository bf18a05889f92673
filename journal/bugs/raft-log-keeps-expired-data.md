# A script's reply stayed in the Raft log after its record had expired

**Found by** the model-run review of the known limits.

**How it showed.** A day after a script, its retry got `result_expired`, but the reply was still in a log file. So was every deleted value. On a quiet node that lasted indefinitely.

**Cause.** A script's entry contains its reply, and the log was truncated only above 1 GiB.

**Fix.** The log starts a segment every hour and drops those that are 20 hours old. The age is the file's modification time, so it survives restarts and needs no new format.
Only young segments are recycled, because a recycled file keeps its old bytes beyond the new records. A wrong clock can only drop applied entries early, or keep them longer.

**Test.** `TestScriptReplyLeavesRaftLogWithItsRecord`, `raftlog.TestAppliedEntryLeavesDiskWithinOneDay`.

**Cost.** A replica that was down for 20 hours gets snapshots instead of entries. A node that writes less than its retained size per hour recycles no segment, so its fsyncs
extend a file every 256 KiB; not measured. A full disk postpones the expiry.
