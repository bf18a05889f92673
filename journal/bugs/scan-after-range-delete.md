# A scan that seemed to return rows 102 ms after their range delete: no cause in the code

**Found by** the model-run history check on 870 machines (scaling.md), once in 413,998 operations.

**How it showed.** By the generators' wall clocks, a scan began 102 ms after a range delete had ended, and returned its rows. The check assumed a clock error of 50 ms.

**Why the clocks are the likely cause.** In the same history a read ended 101 ms before the write of its value began, which only a clock can cause. The two generators
of this scan were at other times about 60 ms behind and 45 ms ahead, in the directions that explain it. The run has no clock samples, so this stays unproven.

**What was read.** Each way in which today's scan could miss an acknowledged range delete:

| Way | Why it cannot |
| --- | --- |
| A follower answers | A range delete, alone or in an atomic batch, touches the hash that every scan of its partition asks about, before its entry is appended |
| The partition cache answers | The commit suspends the partition's stripe before it writes, and updates or drops the rows before the result is released |
| The delete is still in the write buffer | A batch with a range delete bypasses it, after draining it |
| A former leader answers | The confirmation round starts after the read has arrived |

**What was run.** On real processes, with one process and so one clock for all clients: 12 writers put 1 to 300 rows and deleted them in each of the three ways, beside 36 readers
with forward, reverse and prefix scans. In 180 s storage nodes were paused 43 times and killed 18 times. Of 641,797 scans, 576,141 began within 102 ms
after one of the 31,763 deletes, and none returned a deleted row. When the check counted a delete from its start instead of its end, it reported 1,834 of 10,589 scans.

**Fix.** None. Generators now measure their clock offsets, so such a report would be decidable.
