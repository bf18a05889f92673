# The status could come from an outdated node without saying so

**Found by** the model-run test of the operator's tools, and the work on [outdated survivors](outdated-survivor.md).

**Symptom.** A node that was cut off, or could not save the cluster state, called running nodes dead and omitted new ones. A command printed that answer if it came first.

**Cause.** A node collected reports with its own cached state, and callers took the first status.

**Fix.** The node reads the newest state that a report announces, and collects again. A status names its reporter, and is marked `may_be_outdated` if that node reaches no leader of the
metadata shard or cannot read the newer state. Such a status fails `--check`, and callers first ask up to 8 addresses that its reporter did not reach. A shard's cause names a voter whose state is behind.

**Tests.** `sim.TestStatusUsesTheNewestClusterState` and `TestStatusOfACutOffNodeIsMarkedAndAvoided`.

**Cost.** Two status fields, which an earlier release does not set. While the metadata shard has no leader, a status takes up to 0.7 s longer per hop.
