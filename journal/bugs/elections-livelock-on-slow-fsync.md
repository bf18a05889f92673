# With slow fsyncs, campaigns cancelled each other

**Found by** the model-run test of other systems' public bug reports.

**Symptom.** With every fsync delayed by 1.5 s, one failover left shards without a leader for about a minute. At 3 s some never got one.

**Cause.** Voters campaigned again after 100 ms to 3.2 s, whatever an fsync took, and each campaign discarded the votes that were being synced. Pre-votes waited for an fsync too, which released those of two candidates at the same moment.

**Fix.** A granted pre-vote is sent at once, since it promises nothing. After a term starts, a voter campaigns again only when some quorum has had 8 times its recent blocked time, which the heartbeats already carry and which
grows while an fsync runs. One slow disk of three therefore delays nothing. Votes still wait for the fsync and the witness.

**Tests.** `TestElectionOnEquallySlowDisksTakesFewSyncs`, and the simulation's `slow_syncs_everywhere`.

**Cost.** A split vote on slow disks is retried after up to 8 fsync times. Every election saves the pre-vote's wait; not measured.
