# `config apply` took up to twice its `--timeout`

**Found by** a model-run test beside a paused storage node.

**How it showed.** The command took up to 10 s, and up to 6.2 s in 12 runs that reproduced it. The docs say that `--timeout`, 5 s by default, bounds all of it.

**Cause.** The selection of the cluster had a timeout of its own. The command then fetched the status a second time, and each fetch waits for the paused node.

**Fix.** One deadline covers every step, and the command uses the status of the selection.

**Test.** `cli.TestTimeoutBoundsAllOfConfigApply`.

**Cost.** A gateway that polls the node as it pauses learns the revision seconds later. The command has less time to wait for that, and otherwise exits with 7, as bddeed1 does too.
