# Concurrent `SCAN`s delayed another tenant's writes

**Found by** the model-run test of the storage changes. Most of it was a regression of [the time limit of a page](bug-listing-position-reveals-hash.md).

**How it showed.** 12 connections scanned 20 keys beside a namespace of 400,000, on nodes that shared 4 cores. That namespace's median write went from 3 to 147
ms, against 8 ms with bddeed1.

**Cause.** Each page passed foreign rows for 25 to 75 ms, so a few took every worker of the leader. A page that went through the log held up the shard's writes as long.

**Fix.** Partly fixed. One page per node has the whole limit; the others, and those in the log, have a 25th of it. The median was then 27 and 32 ms in two runs,
and 25 ms without the time limit of pages, on a busy machine. A short limit for every page gave 24 ms, and so did yielding the processor within a page. So the
rest is the volume of work, which only pacing by tenant would lower. That is not built.

**Test.** `kv.TestConcurrentKeyListingHasShortTimeLimit`. `security/check_scans_delay_writes.py` shows the rest.

**Cost.** A short page shows coarse foreign density sooner, as its duration does.
