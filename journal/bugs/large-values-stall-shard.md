# Conditional writes on large values stalled a shard

**Found by** the model-run test of the data path.

**How it showed.** One batch of 10,000 `if_absent` puts on values of 4 MiB stopped the shard's other writes for 21 to 33 s.

**Cause.** Each loaded the previous value for its version, and no limit counted that. Nor did one count `EXISTS`, `STRLEN` and the like, also in
reads.

**Fix.** The work meter charges a 16th of each live value that is loaded, for writes under entry version 4 and for Redis reads always. The loads that
it must not count are bounded otherwise: a batch deletes a large expired row when it has loaded it, range deletes use range tombstones past 16 MiB,
and a step of the search for expired rows ends at 16 MiB.

**Test.** `TestEntryCostIsBounded`, `TestReadPastWorkLimitFails`, `TestExpiredLargeRowIsLoadedOnce`. The longest gap in the original case is 0.2 s.

**Cost.** A request's writes to one shard continue in another entry after loading about 512 MiB. A seek that lands in the block of a large neighbor is still
not counted, since replicas differ in their blocks.
