# An outage of some shards made the sidecar shed commands on healthy ones

**Found by** the model-run test of recent fixes. No release had the bug.

**How it showed.** With two voters paused, about 30% of the gets on healthy shards got `OVERLOADED` for a second, with 1,000 connections and `--timeout 400ms`,
or 2,500 and the default.

**Cause.** Commit f4a035dd took a round whose operations had all timed out for load. A frame is answered as a whole, so one silent shard does that too.

**Fix.** The commit is reverted. It had [removed its own bug](long-pipelines-time-out.md) only in part.

**Test.** `resp.TestWindowHalvesWhileRoundsTimeOutAndRecovers` requires that the limit which replaced it admits single commands during an outage.
