# A batch that alternates scans and writes of one key passes its deadline partly applied

**Found by** the model-run review of the journal. **Open.**

**Symptom.** An HTTP batch of 5,000 pairs of a scan and a put of one key applied 1,141 puts in the default 5 s, and refused the other 3,859. With `?timeout=60s` it applied all in 24 s.
Both are single runs on four busy cores. The results were true and in order: the stored value was that of the last put that had succeeded. A batch is not atomic, so this costs time and no answer is wrong.

**Cause.** Each change between reading and writing a key takes a round trip, unless the get can be derived from the write (`batch-order.md`). A scan, or a get after a conditional write or one with its caller's
request ID, cannot be derived.

**Why it stays.**

- Sending reads and writes together brings back the lost values of `batch-order.md`: after a lost response the writes have applied, and what the reads saw is gone.
- Recording those reads in the state machine would be safe. It needs a new kind of request record that stores every value read, up to 5,000 pages here, for 24 hours. It was not built.
- Deriving the scans from one earlier scan needs proof that no other client changed the range before the writes. Conditions on versions miss an inserted row. A second scan finds it only after the
  writes have applied, when the scans between them have no right answer left. A condition on a whole range would be a new operation, and would help neither ranges above one page nor writes with their caller's request ID.
- Letting a read share the stage of the write before it halves the round trips, but leaves 5,000 commits in sequence.
- A longer default deadline for such batches would break the documented 5 s, and refusing them at once would reject batches that succeed with a longer one.
