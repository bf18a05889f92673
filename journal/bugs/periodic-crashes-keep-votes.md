# A node that crashes less often than every 20 s keeps its votes

**Suspected** from reading the fix for [crash loops](crash-loop-is-never-replaced.md). **No bug.**

The harm of a crash loop was a voter that never caught up: the status was wrong, and a second voter's death could not be repaired. A node that runs for 25 s at a time catches up in each run.
In the simulation a second voter died at three points of that cycle. Writes succeeded within 5 s at every check, and the dead voter was replaced.

A longer limit was rejected. Any limit has a slower loop above it, and each would keep the status unhealthy for that long after an operator's repeated restarts. A node that does not catch up
shows in the status as any lagging voter does.

**Test.** `TestDeadNodeIsReplacedBesideNodeThatCrashesPeriodically`.
