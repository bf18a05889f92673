# A start on an empty directory retired intact disks

**Found by** the model-run tests of the operator's tools and of replication.

**Symptom.** Two or three voters of a shard started once on unmounted volumes. Back on their real directories they quarantined them, and
95 of 200 acknowledged keys were gone for good.

**Cause.** A join retired the previous holder of its name and address without asking any shard. `node remove` did ask, but judged
availability at one instant, before the demotion had committed.

**Fix.** A join retires nothing. A node counts as *replaced* while it is down and another identity answers with its name at its address.
The planner repairs it without a delay, and the controller retires it once every shard has three other voters or does not list it.
`node remove` marks a voter as `removing`, and the controller retires it after its last demotion. Neither happens while any shard is
unavailable, because that shard's descriptor may be outdated. A successor gets no replica while an unavailable shard has its predecessor as a
voter: otherwise the return of the real disks would end the quorum of other shards.

**Rejected.**

- Retiring the predecessor once its shards are available without it. A second voter can die before the demotion commits.
- A "replaced" mark in the cluster state, which moves when the predecessor returns. Deriving it from the reports is symmetric by construction,
  and needs no metadata shard.

**Tests.** `TestStartOnEmptyDirectoriesDiscardsNoDisk`, `TestDiskIsKeptUntilItsDemotionCommits` and `TestNodeAlternatesBetweenTwoDirectories` in
`internal/testing/sim`. Three tests asserted the retirement at the join or the removal; they assert it after the demotion instead.

**Cost.** While one shard waits for a wiped node, that node's other shards are repaired only on spare nodes. `node drain` collects reports, which
takes 0.5 s beside a silent node. A node of an earlier release that serves a join still retires at once.
