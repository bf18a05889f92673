# The simulation panicked while a node reopened its directory

**Found by** seed 910811, in a run of 2,000 seeds.

**Symptom.** A nil dereference in `ListShardIDs`, which could fail any run of the simulation.

**Cause.** The harness called `Node()` twice, to test it and to use it. It returns nil while the process reopens its directory, which
can begin between the two calls. `FindShard` had the same mistake.

**Fix.** Both read it once, in `listCachedStates`.

**Test.** None: the two calls were adjacent, and no schedule that a test controls separates them. The product is unchanged.
