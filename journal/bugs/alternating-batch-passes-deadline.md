# A batch that alternated scans and writes of one key passed its deadline partly applied

**Found by** the model-run review of the journal.

**Symptom.** An HTTP batch of 5,000 pairs of a scan and a put of one key applied 1,141 puts in the default 5 s, and refused the other 3,859. With `?timeout=60s` it applied all in 24 s.
Both are single runs on four busy cores. The results were true and in order.

**Cause.** Each change between reading and writing a key takes a round trip, unless the get can be derived from the write (`batch-order.md`). A scan, or a get after a conditional write or one with its caller's
request ID, cannot be derived.

**Fix.** The stage count is known before anything is sent. The SDK, the sidecar and the gateway refuse a batch with more than 200 stages per second of its timeout, as too large. The timeout counts as at least
5 s, so the limit is never below 1,000. A fixed limit would have refused the batches that succeed with a long deadline, as the docs advised. In single runs on four busy cores, through a gateway and a sidecar:

| Pairs | Timeout | Outcome |
| --- | --- | --- |
| 500 | 5 s | All applied in 1.7 and 1.9 s |
| 501, 5,000 | 5 s | 413 within 40 ms, and the key stayed absent |
| 5,000 | 50 s | All applied in 16 and 18 s |

**Ways to serve it within 5 s.** These were rejected by reasoning, and none was built.

- Sending reads and writes together brings back the lost values of `batch-order.md`: after a lost or full response the writes have applied, and what the reads saw is gone.
- Recording those reads in the state machine needs the same page on every replica, but a page ends after a number of dead keys, which differs between them. It would also store up to 5,000 pages for 24 hours,
  so large pages would still need a limit.
- Deriving the scans from one earlier scan needs proof that no other client changed the range before the writes. Conditions on versions miss an inserted row. A second scan finds it only after the
  writes have applied, when the scans between them have no right answer left. A condition on a whole range would help neither ranges above one page nor writes with their caller's request ID.
- Letting a read share the stage of the write before it halves the round trips, but leaves 5,000 commits in sequence.

**Tests.** `client.TestBatchPastStageLimitSendsNothing`, `client.TestExecutePastStageLimitFailsAsAWhole`, `gateway.TestBatchPastStageLimitAppliesNothing`.

**Cost.** A batch of over 1,000 stages that a fast cluster finished within 5 s needs a longer timeout. Where a commit and a read take over 10 ms, a batch below the limit can still reach its deadline.
