# `restore --restore-tokens` reported rows that it had not loaded

**Found by** a model-run test of the fixes for backups.

**How it showed.** A backup was restored, its rows were deleted, and it was restored again with `--restore-tokens`. The command printed the row count and exited with 0.

**Cause.** A run that only added the tokens printed the summary of a whole restore.

**Fix.** It says that it has loaded no row. If the backup has rows and the cluster has none, it changes nothing and exits with 4.

**Test.** `sim.TestRestoreOfTokensClaimsNoRows`.

**Cost.** None.
