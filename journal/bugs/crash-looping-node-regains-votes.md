# A crash-looping node got its votes back from the spare

**Found by** the model-run test of operations, as a gap in the [first fix](crash-loop-is-never-replaced.md).

**Symptom.** A node that ran for 8 s at a time was replaced, rebalanced onto within 3 s of each start, and demoted again. The death of a second node between those steps left shards without a quorum.
With a restart delay of 0.1 s it was never replaced.

**Cause.** The controller saw the loop only as a long outage while the node was down, and as a healthy node otherwise.

**Fix.** Peers report the loop, and the controller also counts the restarts that it sees, because a node without replicas has no peers. After 30 s the node's replicas move as in a drain, so shards keep three voters,
and the early demotion is gone. The target must have run for 20 s, which no looping node has, so equal trouble moves nothing. A repair uses a looping node only if there is no other. The status names the loop.

**Rejected.** Demoting the node while it runs: without a spare, that leaves two voters where three could survive the next failure.

**Failed attempt.** At first the demoted replica stayed listed if no process lived until a poll, since each one restarted its peers' timers. A looping learner is now removed once three voters are caught up.

A new controller knew nothing of a looping node without replicas; see [the later fix](failing-node-gets-replicas-again.md).

**Tests.** `TestCrashLoopingNodeStaysReplaced`, `TestCrashLoopWithoutBetterNodeMovesNothing`, `TestCrashLoopingNodeIsTheLastResortOfRepair`, `TestCrashLoopingNodeWithoutReportsLosesItsReplicas`.

**Cost.** One field in peer reports. A controller of an earlier release ignores it.
