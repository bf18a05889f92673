# Two reads of one key in a batch went backwards

**Found by** the model-run tests of the SDK and of the data path.

**Symptom.** With no fault, the batch `[scan partition, get key]` returned an older version from the get than from the scan, in 30 to 70% of
the batches on a partition with expiring rows. Large values had the same effect, less often.

**Cause.** `batchorder` ordered reads only against writes, and assumed that the reads of a request share one snapshot. But every layer can
execute one read later and keep the first results of the others:

- A storage node sent a read through the log if it met a newly expired row, or if it was a scan beside any write of its partition.
- A gateway sent a read again after a refusal for its size, `CODE_RESPONSE_FULL` or a change of leader.
- The SDK retried single reads, and took the results of one batch from several hedged frames.
- `Plan` put a get into an earlier stage than a scan before it that had to wait for a write.

The cases of the scan beside a write, of the hedge and of `Plan` came up during the fix.

**Fix.** One rule in `batchorder.ReadOrder`, used by all three layers: if an attempt does not serve a read, it does not serve the later reads that
share a key with it either. `Plan` never puts a read before an earlier read of its key. If a request scans and writes a partition, all its reads of that
partition go through the log.

Not chosen: a stage for each overlapping read costs a round trip in every such batch. Postponing all later reads of the partition takes quadratic time for
large values, because storage serves them in key order.

**Tests.** `sim.TestReadsOfOneKeyInBatchNeverGoBackwards`, `gateway.TestLaterReadOfKeyFollowsPostponedRead`, `client.TestSecondReadOfKeyIsNeverOlderThanFirst`.
The reference in `TestScheduleMatchesDefinition` had the mistake of `Plan`, and gained the rule.

**Cost.** Not measured. Reads that follow a postponed one are repeated or go through the log. A gateway cannot tell an unordered frame from an ordered one, so
while a tenant's large reads need reservations, several gets of one large key in a frame take a round trip each. No format or protocol changed.
