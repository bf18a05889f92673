# One tenant's executing requests took every HTTP connection

**Found by** the model-run test of the clients, in the fix of [connection-slots.md](connection-slots.md).

**How it showed.** Beside 2,200 slow batches of one tenant, 34% of another's gets were refused at the gateway's limit of connections.

**Cause.** A connection beyond its tenant's share was exempt from eviction while its request executed, without any bound.

**Fix** (`httpapi/server.go`). Such a request gets 429 if it would leave under an eighth of the slots free or evictable.

**Test.** `TestExecutingRequestsOfOneTenantLeaveConnectionsToOthers`.

**Cost.** A lone tenant has 1,792 concurrent HTTP requests per gateway instead of 2,048.
