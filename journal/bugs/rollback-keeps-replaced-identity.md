# After a rollback, a disk that was replaced during the upgrade stays an active node (obsolete)

**Found by** a model-run test of the operator's tools.

**How it showed.** Two of three nodes were upgraded, the third one's disk was replaced, and the two went back to bddeed1. The status listed the third twice,
its name was ambiguous, and a drain of one of three machines was accepted. No data is lost.

**Cause.** An upgraded node [retires a former identity only at entry version 4](stale-view-retires-voter.md). An earlier release retires one only while it
admits the successor, which has already happened.

**Fix.** None is possible in this release. After the rollback none of its code runs, and before it, retiring the identity at the join is the bug that lost
shards whose nodes started once on an unmounted directory. `node remove` with the former ID restores the status and the guard, which was checked on bddeed1,
and the rollback steps say so.

**Outcome.** A rollback now goes to beb1449a, which retires the former identity. See [supported releases](../supported-releases.md).

**Cost.** One command after such a rollback.
