# Running a stage again let a read see the stage's own later write

**Found by** the model-run test of the Redis protocol.

**Symptom.** In the Python and Node packages, a stage of `get(k)` and `set(k, "new")` returned `new` from the get after a lost reply and a second run. With a delete, the caller lost the value.

**Cause.** A stage was one pipeline, and a second run sent every read again, although a later write of the stage had applied.

**Fix.** The packages send a write only once the earlier calls on its partition have their answers, and not at all if one of those may have to be sent again. An answer is kept if
another run could put its call after a later write. The order of a stage thus depends neither on the sidecar's version nor on how the network divides the stage.

Not chosen: raising an error for a read whose reply was lost leaves the caller of a get and a delete without the value. Recording such reads under request IDs costs a commit and
24 hours of disk for each.

**Tests.** `test_second_run_does_not_read_its_own_later_write` and `test_write_is_not_sent_after_a_failure_on_its_partition`, and their counterparts in Node.

**Cost.** Not measured. Each write that follows another call on its partition adds a round trip to the sidecar, which already took one to the cluster for it. That write also waits for the
earlier calls on other partitions.
