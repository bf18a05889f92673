# While the sidecar shed load, a write overtook a failed one whose error was held

**Found by** a model-run test of the clients and connectors, as a regression of the [common release of replies](pooled-redis-actions-break.md).

**How it showed.** With a sender that does not wait for replies, about 3% of the writes that followed a `FENCED` write got `OK`, up to 62 ms before the first
one's error was sent.

**Cause.** The session decided that the pipeline had ended, and then held the replies until the next release. Input that arrived meanwhile started a new pipeline.

**Fix.** Replies with a failure that applies to the rest of the pipeline are sent at once.

**Test.** `TestFailureThatStopsAPipelineWaitsForNoRelease`.

**Cost.** None: the release only protects the later steps of actions that are being served.
