# The log that was kept for a slow follower filled the healthy disks

**Found by** the model-run test of node health and repair.

**How it showed.** With one follower slower than the writes and about 3.5 reserves free, both other disks filled with Raft log, and 4,507 of 8,378 puts were refused.

**Cause.** A follower's `Retain` hint was honored up to 4 times the limit that the free space allows. Only pins stopped at that limit.

**Fix.** Hints stop there too. The same run refuses none of 10,835 puts.

**Test.** `raftlog.TestRetainYieldsToTheDiskLimit`.

**Cost.** Beside a nearly full disk, a lagging follower needs a snapshot sooner.
