# A long pipeline outlasts go-redis's timeout and is applied again

**Found by** the model-run test of the Redis protocol.

**Symptom.** One `INCR` for each of 50,000 untagged keys in a pipeline of default go-redis failed after 20 s on an idle cluster, and the first key was 4.

**Cause.** Ordered writes to different shards take one commit each. go-redis gives all replies of a pipeline one deadline, and then sends it again on a new
connection, three times.

**What does not prevent it.**

- Finishing in time. For any timeout some pipeline is longer.
- Sending replies early. The sidecar [does](slow-pipeline-withholds-replies.md), but go-redis does not extend its deadline.
- One time limit for all clients. It fails the bulk loads of those without a timeout, such as `redis-cli --pipe`.
- Recognizing the resend by its content. It is byte for byte the same as an application that runs the same pipeline twice.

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

## The resend itself

The deadlines left two failures: a sidecar that was stopped past the timeout, and `TestLongPipelineOfGoRedisAppliesAtMostOnce` on starved CPUs.

**Cause.** A timeline of the client's socket showed the first refusal on time, 3.1 s after the pipeline started. But 87,000 refusals of 260 bytes, each formatted
separately, are 23 MB, and the client had not read them by 5 s. The 3 s timeout failed less because its client had 5 s. With three busy loops per CPU and three clusters per four CPUs:

| Variant | Failed runs |
| --- | --- |
| Deadlines alone | 2 of 14; 4 of 60 with the timeline |
| Round trips start by 40% of the timeout and end by 60% | 2 of 25 |
| An input that ends inside a command keeps the arrival time, although the socket is empty | 3 of 11 |
| After 100 refusals, one short reply that is encoded once; and the guard below | 0 of 42 |

**Wrong guess.** We had concluded that a resend cannot be recognized. Its bytes cannot, but its cause can: the client closes the first connection before it resends,
with replies unread. The kernel then resets the connection, or leaves our output unacknowledged. A client that has read everything does neither.

**Design** (package `resend`). A connection with a client timeout records the hash of its pipeline's first write. A session that ends with lost replies, after at least one round trip,
moves it to `lostPipelines`, and a later pipeline with that first write is refused with `OUTCOMEUNKNOWN`, which no library retries.

| Question | Choice | Rejected |
| --- | --- | --- |
| What answers the resend? | An error | The first attempt's replies or request IDs: another caller's identical `INCR` would be dropped silently |
| What if the first session has not run since the close? | One `epoll_wait` for `EPOLLRDHUP` before a pipeline's first write. The resend waits for the sessions that it reports | Polling each connection with the same write costs O(connections) on a hot key. A flag for "answered" races with the last write in one direction or the other |
| What if the close is queued behind megabytes of the pipeline? | The resend also waits for a connection that is busy past its deadline | |
| What if the first attempt is still unread? | The kernel's timestamp puts it past its deadline, and go-redis's closed connections run no write. The resend then runs normally | |
| How many pipelines are refused? | One, and all for one timeout if the client had timed out | Always all: each cancelled context would block a hot counter for seconds. Always one: another caller can take that refusal |
| Where does a long resend end? | At an invalid line, after which the connection runs nothing | A pause of 25 ms, which a starved client exceeds |

A model-run test then found no repeat in 35 pauses of the sidecar, the client or storage, but two faults. With packets dropped for 5 s, the close was still in retransmission when the resend arrived, so a
connection with unacknowledged output past its deadline now counts too. A first attempt that was itself dropped arrives after its resend, with a fresh timestamp. So after a silence of 80% of the timeout, a write
waits until its connection has been quiet for three round trips, and does not run if the close has arrived by then. 15 cuts of 3 to 10 s under 24 callers then repeated no write. And pipelines that shared only a first `SET heartbeat 1` were all refused for 5 s, so the next 256 bytes are compared, as far as both have arrived.

**Tests.** resent_pipeline_test.go in `resp`, and `TestStalledSidecarRepeatsNoGoRedisPipeline` in test/redis.

**Still open.** The guard's memory is one process's, so a resend to a restarted or another sidecar runs again (`TestExpectedFailureResendToAnotherSidecarRunsAgain`). So does that of a
client whose timeout is unknown. So does a resend after a reset that only the client has received, and a delayed first attempt whose close is lost again. If a client gives up before its known timeout, another caller's identical write can take its one refusal. Outside Linux, only deadlines and failed writes reveal a loss.
