# A pipeline's write applied after an earlier one was refused

**Found by** the model-run test of the Redis protocol.

**Symptom.** `SET data`, some other commands, `SET ready` in one `send`: the first was refused and the last applied. In the Python and Node packages, a second run of
the stage then stored two writes to one key in the wrong order, in 34 of 90 stages around a gateway restart.

**Cause.** A failure refused only the rest of one `pipeline.execute`. The sidecar divides a pipeline at the end of its read buffer, at 1,024 calls, and at each command
that it runs in steps, and nothing remembered the failure across those boundaries.

**Fix.** Each sequence has a `refusalSet`, which every path that refuses a command fills and every path that runs one consults. A refusal holds for each pipeline that had
begun to arrive when it happened. A pipeline continues while a command is incomplete or the socket has more. Before it answers a refusal outside an action, the session
looks for more input, because what arrives before the answer cannot be a reaction to it. After 4 KiB or more it waits up to 10 ms for that, since clients send long pipelines in parts.

Not chosen: a refusal that holds until the next `KVGATE.ACTION` breaks a client that retries one command within its action. An unbounded wait for a quiet connection would
refuse a busy multiplexed one for ever, so the waits of one pipeline end at 100 ms.

A sender that pauses for longer, exactly between two commands, is byte for byte and in timing the same as one that has read the refusal and goes on. No server can tell them
apart. The packages therefore do not rely on this: see `stage-rerun-reorders-calls.md`.

**Tests.** `TestWriteCannotOvertakeFailureInEarlierPartOfPipeline`, `TestWriteThatArrivesBeforeRefusalIsRefused`, `TestRefusalSpansPausesOfSenderButEnds` and
`TestFailedReadOfSeveralPartitionsRefusesLaterWriteOfItsKeys` in `resp`. `TestWritesAcrossPartitions` expected a command to run after a failed split `DEL`, and expects its refusal instead.

**Cost.** Not measured. The refusal of a pipeline of 4 KiB or more, outside an action, comes 10 ms later. More commands of a multiplexed connection are refused with a failed one.
A model-run test measured that: with 200 `SET` per second on one ioredis connection, of which 1 in 50 waited 240 ms for a shard without a quorum, 1,364 and 1,377 of the other 1,960
were refused, against 1 and 7 before. [A shorter wait](shared-connection-refusals.md) removed most of that. The rule stays, because `set(data); set(ready)` of one caller without a wait is the same input as those of two callers, and
serving the second breaks the order. Ending a pipeline after 100 ms of arrivals would break it too, and by calculation still refuse 40%.

The refusals on a shared connection end by themselves, once the session has waited for input for 100 ms in all (`TestRefusalsEndOnBusySharedConnection`). With callers that retry at once, over loopback, that took
at most 20 ms with 10-byte values in 8 runs. With values of 5 KB and 100 KB it took 0.15 to 2.4 s in 16 runs, and over 1 s only at 0.35 to 1.3 GB/s. A limit on the elapsed time
was not added, because the rest of one long pipeline on a slow link would then overtake its refusal.
