# A disk that is lost after another voter's demotion needs an operator (a limit of the design)

**Found by** seeds of the simulation in which a latent corruption surfaced after a peer's demotion. Commit ad8a500 then kept the seeded faults from that sequence.

**Symptom.** Voter C is away and demoted, which leaves A and B. B starts on an empty directory, as the new identity B′, and C returns as a learner. The shard stays
unavailable until `node trust-survivors`. No write is lost.

**Cause.** One of two voters is no quorum. Without the demotion, A and C would be one. The demotion exists because a rebooted replica needs an
answer from every other voter, so without it any reboot beside a dead node stops the shard.

## No rule can end the outage within the guarantees

The argument uses three documented promises: a start on an unmounted directory loses nothing; one replica may return on an older copy of its disk; and after a
demotion the two voters restart freely, without the learner. Suppose that a rule makes A, B′ and C acknowledge a write without a command.

1. After C's demotion, B loses power and A's volume is copied.
2. B starts with its volume unmounted, and C returns. Every running process sees what it would see if B's disk were destroyed. So the rule acts, and write W is acknowledged.
3. All machines lose power. C stays down, B mounts its volume, A starts on the copy, and the gateway restarts. Any further nodes are cut off.
4. A and B have the disks of step 1 and no witness. They see what they would see if everything had lost power in step 1, and then they must serve. They serve without W.

Only A lost data: the directories of B, B′ and C are intact. If setting B′ aside should count as a second loss, start B's volume at another address and cut B′ off instead.
An ordinary change of configuration is immune, because B has stored it, and its answer makes A wait for C. No rule can write to a detached disk.

| Candidate rule | Sequence that breaks it |
| --- | --- |
| A forces a configuration once B′ answers at B's address | A and B acknowledge W. A returns on a copy from before W, B's volume is unmounted, and A forces its log. W is lost, although waiting would have recovered it |
| The same, if A's process has run throughout or its witness proves its disk current, and its log has no pending change | A does have every write. Steps 1 to 4 lose those that follow |
| C votes again, under the configuration from before its demotion | A and B acknowledge W. A returns on a copy from before the demotion, and A and C elect a leader without W. With proof that A is current, steps 1 to 4 |
| Writes resume only once B′ and C have synced the new configuration | Steps 1 to 4: neither is asked in step 4 |
| B′ takes over B's replica ID, and recovers like an older disk | Steps 1 to 4. B's volume at another address also gives one replica two votes |
| B is retired first, in the metadata shard and at the gateways | Steps 1 to 4: nobody in step 4 has that state. With three nodes the metadata shard is down too |
| B′ leaves a mark on its machine | The witness ends with the power loss, and the mounted volume hides the directory of B′ |
| Any of these after a delay | The volume stays unmounted for longer |
| A restarted voter of two also waits for the learners | This prevents step 4 by giving up the third promise: a reboot beside a dead node stops the shard for good. So does never demoting |

The operator knows what no node can observe, that the disk will not return. The command records that.

**Outside the argument.** A node that quarantines its own data knows that this directory will not run again, so step 2 does not apply to it. A rule for that case alone was
neither built nor model-checked. It would also need the proofs of the table's second row, and would not help with a destroyed disk.

**The seeded faults stay as they are.** A seed must recover without a command, and two replicas of three have failed here at the same time.

**Tests.** `TestDiskLossAfterDemotionNeedsOperator`, which also reads every acknowledged write after the command, and `TestDiskLossAfterDemotionLosesNoWrite`.
`TestDetachedDiskAndRollbackAfterDemotionLoseNoWrite` runs steps 1 to 4. `TestRecoveryBesideDetachedDiskLosesWritesAtRollback` runs them with the command in the
rule's place, and loses W. The table's other sequences are reasoned, not run.
