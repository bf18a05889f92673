# A revocation holds for gateways that the command cannot wait for

**Problem.** `token revoke` waits for the gateways that the cluster knows. With two of six storage nodes cut off, it exited with 0, and a gateway that then started beside those
two served the revoked token: 6 of 24 and 16 of 60 calls succeeded in two runs. A dismissed gateway that was only cut off had the same gap.

## Decision

1. **A starting gateway fails closed.** It is unlisted, is not ready and refuses tokens and certificates until most nodes of the metadata shard confirm its revision. The price is that a new
   secure gateway waits for that shard. Running gateways, and gateways without credentials, do not.
2. **Storage nodes enforce revocations.** A gateway sends the first 8 bytes of the hash of the caller's token or serial number with each frame, and a node that knows of its revocation refuses the frame.
   It costs 10 bytes and one map lookup per frame on a secure cluster, and nothing on another.
3. **The command waits for the storage nodes.** It exits with 7 if those without the revocation are a quorum of any shard, since they could serve a dismissed gateway. One dead node does not cause that.
   The same wait makes a majority of the metadata shard hold the revision in the cached states that step 1 reads.

Two cases came from reading the check. A stale state can name former nodes of the metadata shard, so an answer that shows another voter no longer counts towards the majority. After
`--abandon-shards 0` no majority will ever answer and no revocation can commit, so a shard whose nodes are all retired confirms the policy.

## Rejected, by reasoning

| Option | Why not |
| --- | --- |
| Only exit with 7, and let gateways start | It corrects the exit code, and the token is still accepted |
| A lease on the policy | It needs a clock, and stops running gateways while the metadata shard is down |
| Send the gateway's revision, and refuse any below the last revocation | Each revocation would refuse every tenant until every gateway has it, and a retried frame would need a new authentication |
| Answer `unauthenticated` from the storage node | That code is final, and would hide the unknown outcome of an earlier attempt |

A gateway stores no state, so a restart is a start. Sidecar passwords are in the sidecar's own file, and the cluster revokes none; a sidecar's token is checked as any other.
A gateway that answers without asking a storage node would escape step 2. Today the cache of hot partitions validates every read with the caller's credential.

**Tests.** `TestGatewayThatStartsCutOffAcceptsNoToken`, `TestRunningGatewayAcceptsTokenWithoutMetadataShard`, `TestStorageRefusesRevokedTokenOfDismissedGateway`, `TestRevocationNamesOnlyOutdatedQuorums`.
