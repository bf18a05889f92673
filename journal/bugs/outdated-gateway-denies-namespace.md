# An outdated gateway said that a new namespace does not exist

**Found by** the model-run test of the SDK.

**Symptom.** A gateway that was cut off from storage answered `404 namespace_not_found` for a namespace created meanwhile, so an acknowledged key looked
absent. The SDK took the code as final although other gateways were healthy.

**Cause.** `admit` answered from the last cluster state that the gateway had, however old. A gateway that resumes from a pause or polls a lagging node had the same fault.

**Fix.** Before it denies a namespace, the gateway asks the nodes of the metadata shard for a later state. It answers `namespace_not_found` only if a majority
answers and none knows the name, and otherwise `unavailable`, which the SDK retries elsewhere. Concurrent requests share a check, and count toward their tenant's limits
while they wait. A test of the gateway's own reachability was not chosen, because it misses the pause and the lagging node. A linearizable read of the state is not possible,
since gateways may not access the metadata shard.

**Test.** `gateway.TestOutdatedGatewayDoesNotDenyNewNamespace`.

**Cost.** Not measured. A request for an unknown namespace takes one or two round trips to storage, and gets `unavailable` while the metadata shard has no majority.
