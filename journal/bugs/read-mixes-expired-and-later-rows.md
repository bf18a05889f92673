# A read returned expired rows beside rows written after their expiry

**Found by** a model-run test of the core, with no fault.

**How it showed.** Writers took a lease with one atomic batch and a TTL of 10 ms. In long batches, 144 of 544 scan pages showed two owners; pipelined `HKEYS` did too.

**Cause.** A read loads the shard's time before its rows, so that a renewed TTL never looks expired. A commit in between can advance the time past a row's expiry and write its
successor. The read then saw both, and judged the first by the older time.

**Fix.** A commit stores its time in `Shard.commitTimeMs` before its rows are visible. After a read, a call whose earliest expiry is not above that time goes through the log.
This covers cached and uncached reads, and a sweep that removes part of an expired batch during the read.

**Test.** `TestReadReturnsNoExpiredRowBesideItsSuccessor`.

**Cost.** One comparison per read, and a log entry for a read that races with the expiry of one of its rows.
