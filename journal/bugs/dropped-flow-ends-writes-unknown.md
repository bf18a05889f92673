# Writes on a dropped flow to storage ended as `outcome_unknown`

**Found by** the model-run test of client histories.

**Symptom.** After a gateway's connections to all storage nodes were dropped, 14 to 16 of 16 writes ended as unknown after 3 s, with 7 s left and a working replacement.

**Cause.** The probes had waited on the dead connection, so the leader counted as unreachable when the transport closed it. The refusals of later calls had also aged the shard's outage.

**Fix.** The transport closes such a connection only once a new one works. That error ends the node's silence, and for calls to a leader also the shard's outage and their own failures, so they are sent again.

**Test.** `TestCallsOnADroppedFlowAreSentOnItsReplacement`.

**Cost.** Not measured. It adds no work to a call that succeeds.
