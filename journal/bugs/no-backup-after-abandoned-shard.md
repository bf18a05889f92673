# No backup or export was possible after `--abandon-shards`

**Found by** the model-run test of operations.

**Symptom.** Both commands exited with 5 for good, although the other shards served. Without shard 0 that closed the only way into a cluster that can repair itself.

**Cause.** They read the configuration only through shard 0, and could leave out no range. Also, `trust-survivors` retired no node if it had only abandoned shards, so nothing recorded the decision.

**Fix.** That run retires the lost nodes too. If all voters of shard 0 are retired, the newest cached configuration is final, and the commands use it. An abandoned data shard makes them exit with 4, or with
`--skip-abandoned-shards` copy the rest and exit with 7. The manifest names the shard, so that `verify` and `restore` exit with 7 too. A restore into such a cluster is refused before it locks anything.

**Rejected.** The cached configuration while shard 0 is merely unavailable: it can lack a namespace, whose rows would be left out with exit code 0.

**Test.** `TestBackupAndExportCopyWhatSurvivesAbandonedShards`.

**Cost.** One more status call at the start. Two optional JSON fields; an earlier release ignores them, and sees an empty part.
