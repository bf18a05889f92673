# The documented upgrade loop went on although the restarted nodes never returned

**Found by** the model-run test of the operator's tools.

**Symptom.** With a setting that fails at start, the systemd loop stopped four of six nodes.

**Cause.** It only waited for full replication, which a repair restores without the restarted node.

**Fix.** After each restart the loop asks that node itself for the status, which also covers the last node.

**Rejected.** Failing `status --check` while any node is down. A dead node that has been replaced makes no restart unsafe, and would block every one until its removal.

**Test.** `deploy.TestUpgradeLoopStopsAtANodeThatDoesNotReturn` runs the loop from docs/operations.md.

**Cost.** None.
