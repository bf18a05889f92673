# A repair never left a spare whose snapshot writes hung

**Found by** a model's review of the fault harness, which does not require a move's target to detect its stalled disk. It was reproduced in the simulation, and not on real processes.

**Symptom.** A node's syncs of incoming snapshots hung. After 40 minutes the shards still had two voters beside a healthy spare, and the status said "is catching up".

**Cause.** Stall detection covers the Raft log and Pebble, but not a snapshot's files. Each retry of the sender left one more hung transfer, until all 8 slots were taken. From then on
the snapshot counted as queued, which suspends the learner's timeout of 30 minutes.

**Fix.** While a transfer has waited for the disk for over 20 s, the sender's timeout, the node reports that it [cannot store a snapshot](repair-waits-on-faulty-spare.md). The planner then adds a learner elsewhere.

**Rejected.** Counting the installation too: it may wait long for a flush on a healthy node, and continues without its sender. If the disk hangs there, the sender's retry hangs in a step that counts.

**Test.** `sim.TestRepairAvoidsASpareWhoseSnapshotSyncHangs`.

**Cost.** One timer per chunk; not measured. A node of an earlier release still reports nothing.
