# One wrong clock erased valid tokens and revocations

**Found by** the model-run test of operations.

**Symptom.** With one node's clock 40 days ahead, an unrelated `token create` deleted a valid token for good, and made a revoked admin certificate work again.

**Cause.** Each change of access dropped the entries that had expired by the serving node's own clock. Its margin of 7 days assumed a bounded error.

**Fix.** If the node's clock would drop an entry, it asks the metadata shard's voters, and uses their second-highest clock, as replicated time does. Without two readings it drops nothing.

**Test.** `TestOneWrongClockDropsNoAccessEntry`.

**Cost.** One round of reports for such a change, and a new report field. Expired entries stay until two of those voters are upgraded. A node of an earlier release keeps the fault, so the commands for tokens and credentials prefer upgraded nodes.
