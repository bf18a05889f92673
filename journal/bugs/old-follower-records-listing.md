# A follower of an earlier release recorded the request ID of a key listing

**Found by** the model-run audit of the state machine.

**How it showed.** During an upgrade from 8f21311, a listing with a request ID went through the log. A later put with that ID was acknowledged, and
lost at the next failover.

**Cause.** A release takes every type that it does not know for a write. The old followers recorded the listing's failure, and so rejected the put.

**Fix.** A leader clears the request IDs of reads other than lookups.

**Test.** `TestOnlyWritesAndLookupsKeepRequestIDsInTheLog`.

**Cost.** None.
