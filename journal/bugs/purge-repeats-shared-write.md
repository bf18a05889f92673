# A purge makes the sidecar repeat writes that shared a request record

**Found by** a model's review of the result codes that end a prepared batch. **Fixed.**

**Symptom.** A write applies, its response is lost, and another client purges the partition before the retry. The sidecar then ran a whole
[prepared batch](../redis-ordering.md#prepared-batches) again, or all but the first script of a shared commit. Those writes applied twice, the batch's also on partitions that nobody had purged.

**Cause.** After a purge, a retry gets `result_expired`, which means that the write was applied. Before purges, only a retry after 24 hours got that code, so the sidecar's own
retries never did. Both places took it for an ordinary failure, after which nothing has applied.

**Fix.** A batch takes the code as an applied decision, and releases its other writes. A shared commit cannot tell without its replies how many scripts the applied
attempt had, so the first script gets `RESULTEXPIRED` and the others that were sent get `OUTCOMEUNKNOWN`.

**Tests.** `resp.TestBatchAppliesOnceIfPurgeRedactsItsDecision`, `scriptrun.TestSidecarRepeatsNoScriptOfPurgedSharedCommit`.
