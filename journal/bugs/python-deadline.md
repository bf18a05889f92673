# The Python client blocked past its action's deadline

**Found by** a model-run test of the clients.

**How it showed.** With a paused sidecar and a timeout of 0.2 s, a handshake or a large send took 5 s.

**Cause.** Only the wait for a reply used the action's deadline. Connecting, AUTH and sending used `socket_timeout`.

**Fix.** The connection's timeouts are the lower of those options and the action's remaining time. Both cases take 0.45 to 0.49 s.

That left a sidecar that stalled in the middle of a reply the time that had remained at the send, and one that kept sending any time. So each call of the
socket gets the time that remains until the attempt's deadline.

**Test.** `test_action_timeout_bounds_the_handshake_and_the_send` and `test_action_timeout_bounds_a_reply_that_arrives_in_parts`.

**Cost.** One more system call per call of the socket.
