# `token revoke` exited with 0 while a paused gateway accepted the token

**Found by** the model-run test of the guards. The gateway resumed, and applied a put that was sent after the command had returned.

**Cause.** The command waited only for the gateways that the storage nodes listed before the change.

**Fix** (`controller/access.go`). A revocation also waits for every gateway in the committed cluster state, and exits with 7 unless each confirms or refuses connections.

**Not built.** Storage nodes could refuse requests of a gateway with an older policy. Each revocation would then refuse every tenant's calls until the polls return. Without that, a gateway
that was dismissed is not waited for, and applies the revocation at its next poll. A [draining](draining-gateway-keeps-token.md) or [starting](revocation-misses-starting-gateway.md) one checks for itself.

**Test.** `TestRevocationReportsLostGatewayThatMayStillRun`.

**Cost.** With a lost gateway whose address is silent, a revocation takes its whole timeout until that gateway is dismissed.
