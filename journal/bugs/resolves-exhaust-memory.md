# One request of resolves killed one leader after another

**Found by** the model-run tests of the data path and of the security guards.

**How it showed.** A 34 KB request resolved one ID 2,600 times, whose record held 4 MiB. The leader ran out of memory, and the gateway's resend
reached the next one.

**Cause.** A resolve is a write, so its result had no budget. Reads through the log and Redis writes had one per request, but none per entry.

**Fix.** A large result of a resolve counts toward the response budget; past it the resolve gets `RESPONSE_FULL`, and still writes its fence. A leader
holds 64 MiB of results per batch: past that it skips reads, and below entry version 4 it answers a write that has a large result with
`outcome_unknown`. Version 4 charges each record that is loaded to the work meter.

**Test.** `TestLeaderHoldsBoundedResultsAtEveryEntryVersion`, and the cases `resolve`, `retry` and `conflict` of `TestEntryCostIsBounded`.

**Cost.** The sender repeats the skipped operations. Below version 4 the memory of such an entry is bounded, but not its time.
