# The manual said that `backup verify` checks every file

**Found by** the model-run test of node health and repair.

**How it showed.** It exited with 0 for a backup whose `backup.json` was missing or damaged.

**Cause.** That file only coordinates an unfinished backup, and a restore never reads it.

**Fix.** The manual names the exception. Failing instead would call a backup damaged that restores whole.

**Test.** `backup.TestEveryDamageNamesItsFile` covers every other file.

**Cost.** None.
