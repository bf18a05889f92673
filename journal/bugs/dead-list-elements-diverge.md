# Replicas diverged when a script conflicted with LTRIM

**Found by** the model-run tests of the Redis protocol and of the data path.

**How it showed.** A script read megabytes of a list while another client trimmed it. After a failover, the script's acknowledged writes were gone,
and so was a conditional put of an unrelated key.

**Cause.** Each replica reclaims dead list elements on its own schedule, but the conditions of a commit read elements without their header. A replica
that still had them passed the limit of 8 MiB and recorded `too_large`. The others had a conflict, which leaves no record, and applied the rerun. From
then on their version counters differed.

**Fix.** Under entry version 4, `kvgate.element` and `kvgate.header` find an element only inside its live header, and conditions past the limit are a
conflict. Earlier entries keep their meaning, since a node that has flushed one cannot apply it again.

**Test.** `TestApplyDependsOnlyOnLog` applies random logs of every write to two stores. One of them reclaims, regroups entries, installs snapshots and
crashes. Without the fix 4 of its 12 logs diverge. Also `TestDeadElementIsAbsentBeforeItIsReclaimed` and
`TestConditionsPastLimitAreConflictWithoutRecord`.

**Cost.** One more cached read per element condition; not measured. A store with a shard of entry version 4 has format 3, because the previous release
would take that shard's state for damage.
