# Lost nodes form a second group

**Found by** the model-run test of recovery. **Partly open.**

**Symptom.** The lost nodes had demoted the survivor before they were stopped. Restarted while the survivors were unreachable, they served 20 of 20 stale reads,
and acknowledged 20 writes that were then discarded.

**Cause.** A replica waits only for voters after a restart, and the command recorded the lost nodes nowhere.

**Fix.** The command retires them. A gateway that has reached any survivor sends them nothing, wherever the shards have moved since, and their first heartbeat or join
to a survivor quarantines their data. This also closes the two gaps in [splits](../splits.md): the replicas of a discarded split get no requests, and a child at index 1 gets no vote from a lost node.
The command pushes the state to the gateways, which could otherwise poll each lost node for 3 s first, and lists those that have not confirmed the change.

**What no fix can prevent.** Take lost nodes that are a quorum, and a gateway that starts or stays where it reaches only them. Since the survivors went down, this side has received nothing
from them. It would receive exactly the same if nobody had run the command, and then it must serve, because one zone may fail. A lease does not help: this side holds the majority that grants it. Only the
operator can tell the two apart, by stopping those machines or moving their disks. The documents claimed that stopping them at once was enough; they and the command's output say this instead.

**What a remembered generation adds.** That argument covers only processes that have heard nothing. A client or sidecar that has seen the new generation sends it with each request,
probe and poll, and a gateway with a lower one refuses. `--min-generation` gives a restarted gateway the same knowledge, which also covers plain HTTP. Both fields are 0, and take no bytes, in a cluster that was never recovered.

- The gateway decides, not the client: a gateway of beb1449a reports no generation, so a client that compared them would refuse those during an upgrade.
- The gateway does not retain a client's generation. That would protect its other clients, but one tenant could then stop a gateway with a large number.
- Making restarted voters wait for demoted members was rejected: it needs an operator after every total restart beside a dead node.

**Tests.** `TestClientWithGenerationUsesNoSecondGroup`, `TestGatewayWithMinGenerationUsesNoSecondGroup`, `TestGatewayThatReachedSurvivorUsesNoSecondGroup` and `TestTrustSurvivorsNamesSilentGateway` in `internal/testing/sim`.
`TestExpectedFailureGatewayThatReachesOnlyLostNodesServesThem` and `recovery/check_second_group.py` in test/knownissues show the rest.

**Cost.** The command waits up to 5 s for the gateways.
