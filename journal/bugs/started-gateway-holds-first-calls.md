# A restarted secure gateway held its first calls while the metadata shard was silent

**Found by** the model-run test of the guards. It was a regression of [the check of a gateway's first policy](draining-gateway-keeps-token.md).

**How it showed.** With two voters of the metadata shard paused, a put with a timeout of 400 ms was refused after 505 ms, and rolling restarts gave unknown outcomes.

**Cause.** The first request started the check, however long the gateway had been ready.

**Fix.** The gateway checks before it polls for leaders, so before it is listed or ready. A first version waited in a `sync.Once`, on which virtual time cannot advance.

**Test.** `gateway.TestReadyGatewayHasCheckedItsPolicy`.

**Cost.** Without the metadata shard, a secure gateway is ready 500 ms later.
