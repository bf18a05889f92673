# Repeating the interrupted `init` of an earlier release reported success

**Found by** the model-run tests of the operator's tools and of node health.

**How it showed.** After bddeed1's `init` had been killed, this release's exited with 0, although 13 of 25 shards never served.

**Cause.** The earlier first state has no `InitialEntryVersion`, so a node that receives it later creates no first replica. It cannot do so safely, because it
cannot tell that state from one of a cluster with data.

**Fix.** The command still sends the state, and then fails with the cause and the remedy. Exit code 4 was tried first, but its advice says that nothing was changed.

**Test.** `sim.TestCompletingInitOfEarlierReleaseIsNoSuccess`.

**Cost.** None.
