# A restore that left the cluster locked exited with 4 or 5

**Found by** a model's review.

**How it showed.** Reading the documents: both codes mean that nothing was changed, but the cluster refused every client.

**Cause.** The exit code followed from the cause alone.

**Fix.** A conflict or an outage exits with 6 while the run may hold locks.

**Test.** `cli.TestUnfinishedRestoreDoesNotClaimThatNothingChanged`.

**Cost.** A script that repeats a restore after 4 or 5 must also do so after 6.
