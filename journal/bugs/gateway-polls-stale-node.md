# Gateways polled only a node with an old cluster state

- **Found by** the model-run test of histories under faults. Two nodes swapped addresses while the third was cut off from them, and every gateway served nothing. Replacing the disks of all peers of a cut-off node did the same.
- **Cause:** a gateway skips failing nodes while one does not fail. An address with another identity fails its leadership poll, although it has the newer state.
- **Fix:** about every 3 s the gateway asks the address of each failing node for the state, on a separate connection, because the node closes the one with the leadership poll.
- **Rejected:** putting failing nodes back into the rotation, where each silent one would delay every change of the state.
- **Test:** `TestGatewayFollowsSwappedAddressesBesideStaleNode`.
- **Cost:** one dial per gateway and failing node about every 3 s.
