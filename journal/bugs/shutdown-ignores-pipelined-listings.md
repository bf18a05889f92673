# Pipelined `KEYS` outlasted a shutdown, so redis-py repeated the pipeline's write

**Found by** the model-run test of the clients.

**How it showed.** After SIGTERM, a sidecar ran `INCR` and about 50 `KEYS` until `--drain-timeout`, and closed without any reply. Default redis-py sent them to the restarted one, and the counter was 2.

**Cause.** Only `pipeline.execute` checked the end of the drain. `KEYS`, `SCAN`, `HSCAN`, `KVGATE.LOOKUP`, `KVGATE.RESOLVE` and the rounds that validate reads did not.

**Fix.** The check is in `pipeline.prepareToWait`, which [precedes every round trip](slow-pipeline-withholds-replies.md). A `KEYS` in progress is refused at its next page.

**Test.** `resp.TestShutdownRefusesRestOfSlowPipeline`.

**Cost.** None.
