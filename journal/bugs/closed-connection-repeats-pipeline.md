# The sidecar closed a connection within a pipeline, and clients applied its writes again

**Found by** the model-run test of the Redis protocol.

**Symptom.** A pipeline of `INCR` and a `SET` of 5 MiB made default redis-py raise `ConnectionError` and left the counter at 4.

**Cause.** An argument past the limit was a protocol error, which closed the connection after the earlier commands had run. redis-py and go-redis then send the whole
pipeline again. The sidecar also closed within a pipeline at the other limits of a command, without memory for a command, at 8,192 unresolved writes, on SIGTERM, after the
removal of a password, and at the limit of connections during a connection's first input.

**Fix.** The reader skips a command that it cannot store, and only that command fails. Without memory the error is `OVERLOADED`, and covers the rest of the pipeline. Too many unresolved
writes are resolved, or else refuse further commands. A connection that has to close first refuses the rest of its pipeline, for up to 1 s. A shutdown refuses what it has not started after 2 s, since one input can hold a minute of ordered writes. A connection is exempt from eviction before its first command runs.

**Tests.** `TestCommandPastLimitFailsAlone`, `TestCommandWithoutMemoryRefusesRestOfPipeline`, `TestShutdownAnswersWholePipeline`, `TestShutdownRefusesRestOfLongPipeline` and `TestManyUnknownOutcomesDoNotCloseConnection` in `resp`.
The first took over three cases of `TestInvalidInputClosesTheConnectionAfterEarlierReplies`.

**Cost.** An authenticated client can make the sidecar read and discard a command of any length.
