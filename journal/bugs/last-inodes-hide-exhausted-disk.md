# A disk that ran out of inodes by its own growth did not count as exhausted

**Found by** the model-run test of node health and repair.

**How it showed.** With 12 free inodes, every flush failed for ever. The node showed as `slow_disk` and kept its votes. On three such nodes every put was refused
while the status passed.

**Cause.** The probe file needs one inode and one block. A flush needs more, and deletes its output when it fails, so the probe succeeded.

**Fix.** A disk has no free space while its latest flush has failed with `ENOSPC` or `EDQUOT`. Pebble retries that flush, so the state ends by itself. In the
same run, the node's replicas moved to the spare.

**Test.** `sim.TestStatusNamesANodeThatCannotFlush`.

**Cost.** None measured.
