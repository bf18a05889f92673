# A spare in a crash loop delayed a repair for 10 minutes

**Found by** seed 247 of the simulation with a shard key, in 2 of 8 runs.

**Symptom.** A node died, and the only other node of its zone stopped on a quota error at every incoming snapshot. Shards kept two voters
beside healthy nodes in other zones. The status said at times that the whole zone was down.

**Cause.** Between two processes of the spare, both nodes of the zone were down, which is an outage. An outage counts for
`ReplaceSilentDelay` after its end, so each exit renewed it, and the shards waited for the dead node up to the limit of 10 minutes.

**Fix.** A node that is down does not count towards an outage while a peer reports its crash loop. No shard waits for such a node either.

**Rejected.** Counting the node as live, by reasoning: its crash loop is still reported once it stays down, so it would hide a real outage of its zone.

**Tests.** `placement.TestOutageIgnoresNodeInCrashLoop` and `sim.TestRepairDoesNotAwaitDeadNodeBesideCrashLoopingSpare`. Seed 247 passed 40 of 40 runs.

**Limit.** A crash loop shows only after three exits. Those still count as an outage, so the repair can start up to 2 minutes after the third.
