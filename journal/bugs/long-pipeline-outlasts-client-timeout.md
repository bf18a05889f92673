# A long pipeline outlasts go-redis's timeout and is applied again

**Found by** the model-run test of the Redis protocol.

**Symptom.** One `INCR` for each of 50,000 untagged keys in a pipeline of default go-redis failed after 20 s on an idle cluster, and the first key was 4.

**Cause.** Ordered writes to different shards take one commit each. go-redis gives all replies of a pipeline one deadline, and then sends it again on a new
connection, three times.

**What does not prevent it.**

- Finishing in time. For any timeout some pipeline is longer.
- Sending replies early. The sidecar [does](slow-pipeline-withholds-replies.md), but go-redis does not extend its deadline.
- One time limit for all clients. It fails the bulk loads of those without a timeout, such as `redis-cli --pipe`.
- Recognizing the resend. It is byte for byte the same as an application that runs the same pipeline twice.

**Wrong guess.** From that list we concluded that the bug could not be fixed, since the protocol does not carry the client's timeout. It does carry the
library's name and version, which give the default.

| Library | Default timeout | Resends after it | Recognized by |
| --- | --- | --- | --- |
| go-redis 9.22 to 9.24 | 5 s for all replies | 3 times | `CLIENT SETINFO` |
| go-redis 9.2 to 9.21 | 3 s for all replies | 3 times | `CLIENT SETINFO` |
| go-redis 9.0 and 9.1, or with `DisableIdentity` | 3 s, or 5 s | 3 times | `hello` in lower case, without a name |
| go-redis 8 | 3 s for all replies | 3 times | Nothing: it has no handshake. It needs `--client-timeout=3s` |
| redis-py 8 | 5 s for each read | 10 times | `CLIENT SETINFO` |
| redis-py 7.4, ioredis 6.2 | None | | |
| node-redis 6.4 | 5 s for a command, none for the socket | No | |

The rows come from the libraries' sources; redis-py 8 was read but not run. The other listed libraries use one of these.

**Fix.** No round trip starts after 60% of the timeout, and each ends by 80%. With one deadline for both, the last write of every long pipeline would have an
unknown outcome. The rest of the pipeline gets `UNAVAILABLE`, which no library resends.

The time counts from the arrival of the input. The first prototype restarted it whenever a read ended between two commands without filling the buffer, which a long pipeline
does by chance. Kernel timestamps do not help either, because the tail of a pipeline waits in the sender's buffer. So an input inherits the arrival time of the previous
one until a read empties the socket (`arrivalClock`).

**Tests.** `TestPipelineEndsBeforeClientTimeout` and `TestRoundTripEndsBeforeClientTimeout` in `resp`, and `TestLongPipelineOfGoRedisAppliesAtMostOnce` in test/redis.

**Cost.** A go-redis client with a longer timeout than the default must declare it. One more system call for each read of 4 KiB or more.

**Still open.** A sidecar that is stopped past the timeout cannot prevent the resend (`TestExpectedFailureStalledSidecarRepeatsGoRedisPipeline`).
`TestLongPipelineOfGoRedisAppliesAtMostOnce` also fails on starved CPUs, always with the library's name sent. The cause is unknown. With three busy loops per CPU
and three clusters per four CPUs:

| Variant | Failed runs |
| --- | --- |
| As built | 2 of 14 |
| Round trips start by 40% of the timeout and end by 60% | 2 of 25 |
| An input that ends inside a command keeps the arrival time, although the socket is empty | 3 of 11 |

Neither variant was kept. Not examined: whether the time goes to the replies, to the release of a prepared batch or to the client's own write timeout.
