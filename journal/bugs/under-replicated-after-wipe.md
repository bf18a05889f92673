# Twice, a cluster stayed under-replicated for 90 s or more after a wiped disk

**Found by** model-run tests of release bddeed1, whose logs were lost. **Not reproduced.**

**Attempt.** 440 wipes of a random node under about 50 puts/s, as separate processes on 3 and 6 nodes, 87 of them on bddeed1. The variants: a restart at once, after up to 12 s or
after SIGTERM; a directory deleted under the running node; a second wipe or a kill while the node joins; another node restarted or paused meanwhile. Every node reported full replication
within 5.6 s of the new start.

**Known causes with this symptom.** Without the logs, none can be assigned to those two runs.

| Cause | State |
| --- | --- |
| A voter without inodes | [Named in the status](idle-exhausted-disk-passes-status.md) |
| Earlier dead nodes counted as an outage | [Fixed](outage-suspends-repair.md) |
| A snapshot outlasted the log, or probes filled the link | [Fixed](snapshot-outlasts-log.md), [fixed](repeated-probes-fill-slow-link.md) |
| A second voter failed before the wiped one was demoted | A [documented wait](../../docs/guarantees.md#when-a-shard-waits), which the status names |
| The node stayed silent, and no node started at its address | The documented 2 minutes until its replacement |

The simulation wipes disks in about a fifth of its seeds, and requires full replication within 30 s of the last fault.
