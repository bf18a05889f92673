# The work limit refused part of a valid batch on an idle cluster

**Found by** the model-run test of the work limits.

**How it showed.** Of a batch of 600 deletes of 1 MiB values, the last ones got `overloaded`.

**Cause.** The limit per entry, which was new, ended the request.

**Fix.** A leader proposes the rest of a request again if the entry has applied some of it. The rest queues behind other writes, and keeps the
deadline and what is left of the response budget. A request of which nothing fitted is still refused, so a flood of costly writes is not retried
inside the leader.

A transaction of 300 `GETRANGE` on one 4 MiB string failed too, so consecutive reads of one large row now load it and count it once.

**Test.** `TestReadPastWorkLimitFails`, `TestCostlyBatchContinuesInFurtherEntries`.

**Cost.** The rest of such a request is replicated again.
