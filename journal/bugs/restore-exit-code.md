# A restore that leaves the cluster locked exits with 4 or 5 (kept)

**Found by** a model's review of the documents.

**How it showed.** cli.md said that both codes mean that nothing was changed. backup.md gave the same codes for an outage during a restore and for entries that `node trust-survivors` had discarded, which leave the shards locked.

**Cause.** The exit code follows from the cause alone.

**Failed attempt.** Exit code 6 while the run may hold locks. Commit 287ec40f reverted it: bddeed1 documents 4 and 5 for these cases, so a script that repeats a restore after them would have stopped with the cluster locked.

**Change.** [cli.md](../../docs/cli.md#conventions) names the exception. The command's message says that the cluster stays locked, and clients see no row until the restore has finished.

**Test.** None, since the exit codes are unchanged.
