# The Python client blocked past its action's deadline

**Found by** a model-run test of the clients.

**How it showed.** With a paused sidecar and a timeout of 0.2 s, a handshake or a large send took 5 s.

**Cause.** Only the wait for a reply used the action's deadline. Connecting, AUTH and sending used `socket_timeout`.

**Fix.** The connection's timeouts are the lower of those options and the action's remaining time. Both cases take 0.45 to 0.49 s. A sidecar that stalls in the
middle of one reply can still take the time that remained at the send.

**Test.** `test_action_timeout_bounds_the_handshake_and_the_send`.

**Cost.** One more system call per round trip.
