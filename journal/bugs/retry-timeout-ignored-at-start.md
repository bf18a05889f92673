# `--retry-timeout` did not cover the start of a transfer

**Found by** the model-run test of operations.

**Symptom.** `backup`, `export` and `restore` exited with 5 after 5 s if shard 0 had no quorum at their start, and advised `kvgate dev`.

**Cause.** `backup.Connect` read the cluster state once.

**Fix.** It retries like every other call, and the advice names shard 0. If no node answers at all, the command still fails after `--timeout`, because a wrong address is the likely cause.

**Test.** `TestBackupWaitsForOutageAtItsStart`.

**Cost.** None.
