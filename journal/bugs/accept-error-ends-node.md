# One failed `accept` ended a node

**Found by** the model-run test of other systems' public bug reports.

**Symptom.** One injected `ENOBUFS` from `accept4` made a gateway exit. Every role has an admin port with the same flaw.

**Cause.** `net/http` retries only errors that call themselves temporary, such as `EMFILE`, and a node fails when one of its servers returns. The binary and Redis ports each had their own retry loop.

**Fix.** `transport.RetryAccepts` retries every error but that of a closed listener. Each port of each role, and the dashboard's, goes through it.

**Test.** `node.TestEveryPortServesAfterAcceptErrors`.

**Cost.** None.
