# A repair waited 30 minutes on a spare that could not store snapshots

**Found by** the model-run test of other systems' bug reports.

**Symptom.** A spare failed every snapshot at `mkdir`. Shards kept two voters beside a healthy spare, and the status said "is catching up".

**Cause.** The receiver only logged the error, so the node stayed a healthy target.

**Fix.** A node reports the file system error of an incoming snapshot for 30 s, or until it installs one. Meanwhile it is no target, the planner adds
a learner elsewhere, and the status names the error. Its learner stays while the shard has two voters, so it is still used if the fault ends.

**Rejected.** Stopping the node: a quota or a descriptor limit would take its working replicas down too.

**Test.** `sim.TestRepairAvoidsASpareThatCannotStoreSnapshots`.

**Cost.** A field in the node report. Rebalancing tries such a node again every 30 s.
