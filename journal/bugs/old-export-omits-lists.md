# An earlier release's export omitted lists

**Found by** the model-run test of backup, restore, import and export.

**How it showed.** `export` of 8f21311 against an upgraded cluster exited with 0 and had no Redis list.

**Cause.** Nodes served snapshots to any caller, and that release skips rows whose namespace ID it does not know.

**Fix.** That release is the only one that sends no cluster ID, so a node fails such a caller's read when it reaches a list. Refusing every caller
without a new version field was rejected: it would also stop bddeed1, whose exports are complete. For later releases, this one refuses a shard whose
entry version it does not know.

**Test.** `sim.TestReleaseWithoutListsCannotReadPastOne`.

**Cost.** After the next entry version, this release's `backup`, `export` and `restore` need an upgrade too.
