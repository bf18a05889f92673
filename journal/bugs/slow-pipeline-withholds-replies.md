# A slow pipeline got no reply for many seconds, so redis-py repeated its writes

**Found by** the model-run test of the clients.

**How it showed.** On an idle cluster, redis-py with a read timeout of 3 s sent 5,000 pairs of `INCR` and `MGET` across partitions. It timed out, and about 3,100 counters were 4.
One `INCR` before 27 `KEYS`, or 162 `SCAN`, did the same.

**Cause.** Replies were sent every 16 steps of one `pipeline.execute`. Each `MGET` across partitions starts another one, and listings, lookups and the rounds that validate reads
were no steps. Only a send notices a closed connection, so the abandoned pipeline also kept running.

**Fix.** `pipeline.prepareToWait` precedes every round trip. It sends the replies once the connection has had none for a hundredth of `--timeout`, and stops the pipeline of a closed connection.
Ordered reads emit their finished calls after each round.

**Tests.** `TestSlowPipelineSendsRepliesWithinTimeout` and `TestSlowPipelineOfClosedConnectionStops` in `resp`, for nine kinds of command, inside and outside an action.

**What remains.** One `KEYS` has one reply, which starts with its length, so nothing of it can be sent early. The client's timeout must cover it, as with Redis.

**Cost.** At most one more write to the socket per 20 ms of a pipeline, and a clock read per round trip. Not measured.
