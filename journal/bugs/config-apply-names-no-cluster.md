# `config apply` named no cluster in its requests

**Found by** a model's review.

**How it showed.** Reading the code: if another cluster took over an address after the selection, it would have accepted the change.

**Cause.** The requests had no `cluster_id`, unlike those of the other commands.

**Fix.** `config get` and `config apply` send the selected ID.

**Test.** `cli.TestConfigCommandsNameTheirCluster`.

**Cost.** None.
