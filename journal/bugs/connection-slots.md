# One tenant takes every connection slot

**Found by** the model-run test of the guards.

**Symptom.** One tenant's 4,096 idle SDK connections locked out other tenants, and the operator's `token revoke`. Unfinished bodies did the same on the HTTP port, and one connection
could take all watchers of the gateway list.

**Cause.** These limits were per port, and any connection that had made a call was exempt from eviction.

**Fix.** A tenant's connections are exempt only within its share, by the rule of the other pools. The rest stay evictable, as a stranger's do, except while an HTTP request executes. Some slots
are therefore always free or evictable, and peers with certificates need no reserve. Watchers are a pool.

**Not chosen.** Refusing connections beyond the share, which would cost a cluster with one tenant a quarter of each port.

**Tests.** `TestConnectionsOfOneTenantLockOutNoOther`, `TestUnfinishedBodiesOfOneTenantLeaveConnectionsToOthers`, `TestWatchersOfOneTenantLeaveRoomForOthers`.
`TestConnectionLimit` expected one tenant's unfinished upload to keep the last slot, which is this bug. It checks the same refusal with a request that executes.

**Cost.** At a port's limit, a tenant beyond its share loses an old connection where its new one was refused. The SDK retries the calls on it; an HTTP client sees a closed connection.
