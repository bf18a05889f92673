# A node in a crash loop was never replaced

**Found by** the model-run test of recovery.

**Symptom.** A node with one unreadable region exited about 90 times in 130 s under a supervisor, and kept its votes although spare nodes ran. The next failure stopped its shards.

**Cause.** Demotion and replacement need unbroken silence, and each process answered a heartbeat.

**Fix.** Peers see every process in their heartbeats, which the controller's polls do not. After three runs in a row of under 20 s, they report a node that is down as unreachable since the first exit, so the usual rules demote
and replace it. Leaders list it as lagging, so it is not promoted, and the status is not healthy. While a process runs it is still reported as reachable, because `trust-survivors` relies on that.
A node that runs for longer between its exits catches up each time, and keeps its votes.

That replacement [did not last](crash-looping-node-regains-votes.md), and a drain has taken the place of the early demotion.

**Rejected.** A quarantine on `EIO`: a transient error on two nodes would discard two intact disks.

**Tests.** `TestCrashLoopingNodeIsReplaced`, `TestNodeRegainsItsVotesAfterCrashLoop`, `health.TestCrashLoopStartsWithThreeShortRunsAndEndsWithLongerRun`.

**Cost.** After an operator's fourth quick restart of one node, full replication is reported 5 to 20 s later.
