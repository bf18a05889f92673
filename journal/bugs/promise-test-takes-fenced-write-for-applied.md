# The check of atomic `MGET` took a fenced write for an applied one

**Found by** the model-run search for flaky tests.

**How it showed.** On oversubscribed cores, `TestPromisesOverSDKAndRedis` failed with "atomic MGET: reply=[14 13] after completed_step=14", which looks like a read of a deleted key.

**Cause.** The test, not the product. While a majority is paused, the writer's `KVGATE.ONCE ... DEL` gets `OUTCOMEUNKNOWN`. The sidecar resolves that ID before the next command
on the pooled connection, as `docs/redis.md` says, so the resend can get `FENCED`. The writer took every definite reply for success and counted the step as complete.
The failed run did not log the writer's replies. A run that did showed `FENCED` for that `DEL` after the pause. With a third of the deletes fenced on purpose, the old writer
failed in the same way, and the new one passed with 14 fenced deletes.

**Fix.** After `FENCED`, the writer sends the write with a new ID. The check of the replies is unchanged.

**Test.** `TestPromisesOverSDKAndRedis`.

**Cost.** None.

**Review.** A second model found that the new writer hid a planted `FENCED` for a fresh ID, so `FENCED` at a first attempt fails the test.
