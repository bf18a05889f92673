# After trust-survivors, a shard reused terms, indexes and key versions

**Found by** the model-run tests of replication and of recovery.

**Symptom.** With one survivor on an older disk, a lost node that returned erased 40 of 40 writes made after the command, with a healthy status.
Gateways kept the lost leader, or served a discarded value from their copy of a hot partition. Key versions went back.

**Cause.** If the survivors were a quorum, the command only dropped their floor. They then wrote other entries at the lost node's terms and
indexes, which Raft's log matching takes for equal. The forced path added margins, but to the survivor's own counters, which an older disk lowers.

**Fix.** Each run starts a *generation*, kept in the high bits of every counter (`wire/generation.go`).

- The lost nodes are retired first, and the survivors drop their messages, their controller's steps and their proofs of removal.
- The survivors raise their terms. Before any write, the leader commits `min_last_version` and a configuration change that demotes the lost voter.
  That change also moves `next_replica_id` into the generation, which is how later leaders know that the jump has happened.
- The key version becomes the larger of its own plus 2^30 and the time in nanoseconds, so a second run from an older disk reuses none.
- `ProvesCurrent` compares generations.
- A quorum that lacks a live node's descriptor, or is behind a live learner, is forced. It would otherwise reuse that node's indexes.

**Rejected.** Forcing every waiting shard: the common case, a reboot beside a dead node, would drop a good copy and stop writes for a whole snapshot.
Keeping the generation in a repeated run: a new one whenever there is work needs no rule for when two runs are the same.

**What the seeded disasters found in the first version,** in 2 of 150 seeds. A lost node's controller, still running behind a partition, destroyed a survivor's replicas
with a descriptor from the discarded history. And a voter without data forgot the lost nodes when it refreshed its floor, before the other survivor's backoff had ended.

**What the model-run test of this fix found.** The generation was a count, so a second run from a disk older than the first chose it again, and a returning node brought
back its configuration. It is the time in seconds instead. A log index has no room for that, so a forced index still grows by 2^40, and descriptors are ordered by generation first.
A node that had joined only in the discarded history was admitted, and its replicas deleted; it quarantines them. A shard switched to entry version 4 while a spare
had the earlier release, which stalled the repair; the command asks for that upgrade, and raises the cluster's version. It also reported a shard as continuing that still lacked a voter.

**Tests.** `TestSurvivingQuorumReusesNoTermOrVersion`, `TestSurvivorsIgnoreRetiredNodeThatKeepsRunning`, `TestQuorumBehindLiveLearnerIsReconfiguredByForce`,
`TestSecondRecoveryFromOlderDiskReusesNoVersion` and `TestSeededDisasters` in `internal/testing/sim`. `test/mutation/recovery_test.go` plants a bug in each rule.

**Cost.** A named node is rebuilt even if its disk was fine. The survivors must run this release, and a recovered shard switches to entry version 4. Key versions exceed 2^53
afterwards. Each peer message costs one map lookup; not measured.

**The floor's refresh** was checked by reading, and loses nothing within the fault assumptions. A committed entry is synced on two voters, of which at most one is rolled
back. The refresh asks every voter for its own log, so the new floor still covers that entry.
