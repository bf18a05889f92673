# A repair behind a slow link did not finish in one simulated run

**Found by** seed 2101177 of the simulation, the only failure among 2,000 new seeds.

**How it showed.** After a disk was wiped behind a slow link, two shards were still under-replicated after 2 minutes, and the status named a second snapshot. One
of 20 reruns of that seed failed too.

**Cause.** Not found. It may be the rest of [a snapshot that outlasts the log](bug-snapshot-outlasts-log.md), or a link that is slower than that seed's writes.

**Fix.** Open; not attempted. The simulation's limits are unchanged.

**Test.** `make simulate FIRST_SEED=2101177 SEEDS=1 REPEAT=20`, which fails only in some runs.

**Cost.** None.
