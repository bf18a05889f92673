# A removed password ran the commands that the sidecar had already received

**Found by** the model-run test of the clients.

**How it showed.** A client pipelined 24 large `GET`s, a read and a write, and took no reply. 10 s after its password was removed it read on, got a later value and overwrote a key.

**Cause.** The password was checked once per read of the socket, and commands can wait for the client for any time after that.

**Fix** (`resp/shedding.go`). Each step of a pipeline and each round of operations checks it, in named actions too. The remaining commands get `UNAVAILABLE`, so that no library resends the pipeline.

**Test.** `TestRemovedPasswordRunsNoReceivedCommand`.

**Cost.** Up to two SHA-256 hashes per round trip to the cluster. Not measured.
