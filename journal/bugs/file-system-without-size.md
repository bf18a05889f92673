# No shard elected a leader on a file system that reports no size

**Found by** the model-run test of other systems' public bug reports.

**Symptom.** On ramfs, or tmpfs with `size=0`, every shard stayed unavailable, and the status blamed the network.

**Cause.** `statfs` gives 0 total and 0 free blocks. The reserve took that as unknown, but the space level took it as exhausted.

**Fix.** One function reads the free space for the level, for snapshots and for reclamation, and returns "unknown" for a total of 0. Compactions make the same exception. The probe file finds such a disk full.

**Test.** `TestFileSystemWithoutSizeServes`. **Cost.** None.
