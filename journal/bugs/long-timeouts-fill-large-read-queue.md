# Large reads with long timeouts filled the queue for the others

**Found by** the model-run test of recent fixes. No release had the bug: it came from [the quick refusal of large reads](large-scans-refused-slowly.md).

**How it showed.** After a burst of 2 s with timeouts of 60 s, whose clients then disconnected, the tenant's other large reads were refused for 5 to 33 s. Beside
a steady pool with timeouts of 5 s, two callers with 2 s had 0 to 2 reads served and over 200 refused.

**Cause.** A waiting read holds no memory, so only its own timeout bounded the queue.

**Fix.** No read is accepted at a predicted wait above 1.5 s, which is what the sidecar's default timeout accepts. The burst then caused no refusal after its
end. The two callers had 30 reads served and 11 refused, and the pool 298 and 21, in one run on a busy machine. A limit of 2.5 s left them 33 and 26, against
the pool's 339 and 3. Removing abandoned reads alone would not cover the binary protocol, which has no cancellation.

**Test.** `gateway.TestLongTimeoutDoesNotLengthenTheQueueOfLargeReads`.

**Cost.** A caller with a long timeout gets a refusal and a hint where it would have waited. One with a timeout under 2 s is still refused first.
