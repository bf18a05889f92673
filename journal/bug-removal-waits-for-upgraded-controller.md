# `node remove` under an earlier controller takes effect only later

**Found by** the model-run test of [the conditional retirement](bug-stale-view-retires-voter.md), of which it is a regression. That fix stays, because it keeps
intact voters from being discarded.

**How it showed.** The node stayed `removing`, returned, and was promoted again. At its next restart the upgraded controller demoted and retired it, so it was
rebuilt. No write was lost.

**Cause.** The departure repair retires nothing, and a controller of bddeed1 treats `removing` as active.

**Fix.** Open; not attempted. A second `node remove` retires the node, and the command could repeat itself.

**Test.** `sim.TestExpectedFailureRemovedNodeStaysUnderEarlierController`.

**Cost.** None.
