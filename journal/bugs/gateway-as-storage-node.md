# A gateway at a storage node's former address answered in its place

**Found by** a model-run test of the operator's tools, in clusters without TLS.

**How it showed.** Another gateway passed on its `namespace_not_found`, so an acknowledged key read as 404. At the dead metadata leader's address, the controller took the same answer
for the leader's, and no node could join.

**Cause.** Both roles serve `METHOD_EXECUTE`. A request for a storage node has a namespace ID and no name, and the gateway gave a final error for the empty name.

**Fix.** A gateway answers a request without a namespace name with `not_leader`, so the caller tries another node. The controller's requests also carry the cluster's ID, so a node of
another cluster does the same.

**Test.** `TestGatewayDoesNotActAsStorageNode`.

**Cost.** None. A dead node whose address still accepts connections counts as silent, so it is replaced after 2 minutes.
