# A watched transaction on a large hash took quadratic time

**Found by** the model-run audit of the state machine.

**How it showed.** `WATCH`, and then `HDEL` and `HSET` for each of 9,000 fields, stopped the shard for 49 to 59 s.

**Cause.** A conditional program buffers its writes, and each search for the hash's first field stepped over all the fields that it had deleted.

**Fix.** The buffer keeps puts and deletions apart, and remembers runs of deleted rows, which later scans seek past. That changes no result. One lower
bound per key would not do: a put below it, or a live first row, makes the time quadratic again.

**Test.** `TestConditionalProgramPassesDeletedRowsOnce`. The longest gap in the original case is 0.5 s.

**Cost.** Not measured.
