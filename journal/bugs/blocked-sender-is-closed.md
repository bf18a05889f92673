# The sidecar closed the connection of a client that was still sending

- **Found by** a model-run test of the sidecar's ordering. A redis-py pipeline of 100 MB ran its first `INCR` twice, with no fault.
- **Cause:** redis-py reads nothing until it has sent everything, and the sidecar receives only as fast as it commits. After 30 s of unread replies the stall timeout closed the connection, and redis-py resent the pipeline.
- **Fix:** input and new replies restart the stall timeout. If other replies need the memory, an active connection first loses its capacity for 0.5 s, so that the session buffers or refuses the rest and the client starts to read.
- **Failed attempt:** with only that, the kernel still ended the connection after 30 s, because `TCP_USER_TIMEOUT` covers a closed receive window. A Redis connection therefore suspends that option until it has been idle for 20 s.
- **Test:** `TestActivitySuspendsUserTimeout`, `TestClientThatIsStillSendingIsNotStalled` and `TestEvictionLetsClientFinishSending`.
- **Limit:** a client that cannot finish sending in those 0.5 s is still evicted. The replies of applied commands can be neither kept nor dropped then.
- **Cost:** an eviction can take 0.5 s longer, and a client that keeps sending can hold unread replies until others need the memory. Speed was not measured.
