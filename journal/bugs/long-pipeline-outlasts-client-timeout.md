# A long pipeline outlasts go-redis's timeout and is applied again

**Found by** the model-run test of the Redis protocol.

**Symptom.** One `INCR` for each of 50,000 untagged keys in a pipeline of default go-redis failed after 20 s on an idle cluster, and the first key was 4.

**Cause.** Ordered writes to different partitions take one commit each. go-redis gives all replies of a pipeline one deadline of 5 s, and then sends it again on a new
connection, three times. The documented precaution, a read timeout above `--timeout`, did not cover that. The sidecar also went on with up to 1,024 commands of the closed connection.

**Fixed.** A pipeline stops at the first failed write to its connection, and it writes every 16 round trips, [later replaced by a time](slow-pipeline-withholds-replies.md) (`resp.TestPipelineOfClosedConnectionStops`). The documents give the real bound, and
`KVGATE.ACTION id TIMEOUT ms` as the way to end a pipeline before the client's timeout.

**Not fixable: the resend itself.** It is the client's decision, and a Redis server gets it too if a pipeline is long enough. Each way to prevent it fails:

- Finishing in time. A write must not be visible before an earlier one on another shard, so each waits for the commit before it. For any timeout some pipeline is longer.
- Sending replies early. The sidecar does, but go-redis does not extend its deadline.
- Refusing the rest of a pipeline after a fixed time. The protocol does not carry the client's timeout. Any fixed time is too long for some clients, and fails the bulk loads of those
  that have no timeout or one per read, such as redis-py and `redis-cli --pipe`.
- Recognizing the resend. It has no ID, and is byte for byte the same as an application that runs the same pipeline twice.

**Expected failure.** `redis/check_long_pipeline.py` in test/knownissues.

**Cost.** None.
