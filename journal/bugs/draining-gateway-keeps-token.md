# A draining gateway accepted a token after `token revoke` had exited with 0

**Found by** a model's review of [the earlier fix](revocation-skips-lost-gateway.md), and reproduced with secure nodes on the simulated network.

**How it showed.** A client ignored the shutdown notice, and the gateway's poll was 300 ms slow. A put that was sent after the revocation had returned was applied.

**Cause.** A draining gateway is in no list and accepts no connection, so the command cannot wait for it.

**Fix** (`gateway/policy_check.go`). After its withdrawal, a gateway asks most nodes of the metadata shard for their revision before it uses a token, on both ports, and waits until it has that one.
Concurrent requests share a query. Without an answer it refuses the request as `unavailable`. A gateway that started from a cut-off seed accepted a revoked token too, so it also checks before its first
request.

**Test.** `TestUnlistedGatewayAcceptsNoRevokedToken`.

**Cost.** During the drain of a secure gateway, one more round trip per binary request and two per HTTP request. Not measured.

**Later.** Gateways that start cut off, and dismissed ones, are in [their own entry](../revocation-fails-closed.md).
