# A starting gateway accepted a token after `token revoke` had exited with 0

**Found by** a model's review of [the earlier fix](draining-gateway-keeps-token.md), and reproduced with secure nodes on the simulated network. The gateway accepted the token until its next poll returned.

**Cause.** A gateway checked its policy before it announced itself, and the command listed the gateways before its commit. A gateway that checked before the commit and was listed after the status was in neither.

**Fix.** A gateway checks before each use of a token until one check has started after its listing (`gateway/policy_check.go`). A revocation lists the gateways again after its commit (`controller/access.go`).
So either the check follows the commit, or the command waits for the gateway.

**Not built.** Storage nodes could refuse the requests of a gateway with an older policy. They never adopt an older policy themselves, because they take only higher versions of the cluster state.
By reading, the refusal would add only the documented cases of a dismissed gateway and of one that starts without a majority of the metadata shard, and only at storage nodes that have the revocation.
Every revocation would then refuse all tenants' calls until the polls return.

**Test.** `TestUnlistedGatewayAcceptsNoRevokedToken` starts a gateway at 20 moments of a fast and a slow command, and fails without either half of the fix.

**Cost.** One more status request per revocation, and one more check per start of a secure gateway. If that status fails, the command reports an unknown outcome and can be repeated.
Beside a paused storage node, 9 revocations on a busy machine took 4.0 s at the median, against 3.7 s, and all succeeded.
