# A partly applied `init` exited with 1 and no advice

**Found by** writing the missing test of [an interrupted `init`](interrupted-init-leaves-dead-shards.md).

**Cause.** Only a timeout gave exit code 6. A node that refused the first state before then, as on a full disk, gave a generic failure, although other nodes were initialized.

**Fix.** Every failure after the first node exits with 6, and advises to repeat the command.

**Test.** `cli.TestPartlyAppliedInitExitsWithOutcomeUnknown`.

**Cost.** None.
