# While a drain waited for a better zone, learners were added and removed without end

**Found by** the model-run test of [the moves across a cut link](moves-cross-cut-link.md). Release bddeed1 has it too.

**Symptom.** With the spare in a draining node's zone paused and a new node in another zone, the controller added and removed about 250 learners a minute.

**Cause.** Rebalancing added a learner to replace a voter in the new node's zone. `advanceMove` took it for the draining member's replacement and rejected its zone, so it was removed as surplus. A move off a full disk did the same.

**Fix.** Neither starts for a shard with a member that must move.

**Test.** `placement.TestWaitingDrainStartsNoOtherMoveOfItsShards`.

**Cost.** None known: those moves could not complete.
