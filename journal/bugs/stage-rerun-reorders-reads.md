# Running a stage again made a key go backwards between two reads

- **Found by** a model-run test of the Python and Node packages. In `get(a)`, `MGET a b`, `incrby(b)`, a second run gave 2 for the `get` and 1 in the `MGET`.
- **Cause:** the `MGET` kept its answer because a write followed on `b`, and the `get` ran again because none followed on `a`.
- **Fix:** a kept answer also keeps the earlier ones on all its partitions.
- **Test:** `test_second_run_keeps_reads_before_a_kept_read_of_several_partitions`, and its counterpart in Node.
- **Cost:** none.
