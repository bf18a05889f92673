# A busy shared connection was refused for all of `--drain-timeout`

**Found by** the model-run test of the security fixes.

**How it showed.** After SIGTERM, a client that sent a 5,000-byte `SET` every 50 ms without waiting got refusals for 15 s, instead of a reason to reconnect.

**Cause.** It sends the same bytes at the same times as [a slow sender of one pipeline](shutdown-closes-mid-pipeline.md), which resends everything if the stream ends early.

**Fix.** After 2 s of refusals the sidecar ends its replies with a line that is not RESP, and discards input until the client closes. Clients resend a pipeline after the end of
a stream, a failed send or a timeout, but not after a protocol error. A connection with unread input or a backlog of replies is a long pipeline, and still gets every reply.

In one run beside a restarted sidecar, the old one exited after 2.5 s. Two slowed redis-py pipelines, one for each parser, raised `InvalidResponse` and had applied their `INCR` once.
The counters of ioredis and node-redis equalled their acknowledged increments.

| Other option, by reasoning | Verdict |
| --- | --- |
| Close if the kernel shows that the client has read its replies | A proxy, or asyncio, reads for a client that is still sending |
| Run the commands until `--drain-timeout` | No errors, but every such shutdown takes 15 s and ends within a pipeline |

**Tests.** `TestClosingConnectionAnswersClientThatKeepsSending` and `TestGoRedisDoesNotResendAfterAbortLine` in `resp`.

**Cost.** A slow sender that is still sending after those 2 s gets one error for its pipeline instead of a reply to each command.
