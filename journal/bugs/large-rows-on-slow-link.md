# A repair of large rows never finished over a slow link

**Found by** the model-run test of repairs, after [the first fix for slow links](slow-link-restarts-snapshots.md).

**Symptom.** At 170 KiB/s, 12 rows of 1 MiB were not copied in twice the 72 s that they need.

**Cause.** A chunk holds whole rows, so it could not shrink to what the link carries in a second. The silence looked like a dropped connection, or passed the chunk's timeout.

**Fix.** The sender cuts a chunk into messages of the link's size, and the receiver joins them. That size grows only with bytes that were really sent, so a run of
dead rows cannot inflate it. The same repair takes 91 s (one run).

**Tests.** `sim.TestRepairOfLargeRowsFinishesBehindASlowLink`, and the simulation's fault `slow_snapshot_link`.

**Cost.** A field in `SnapshotChunk`, used only for a follower that knows entry version 4. The receiver copies a chunk that arrives in parts.
