# A node that no gateway could reach was never evicted

**Found by** the model-run check of the promises. It was a regression against beb1449a, with no wrong answer.

**Symptom.** Of 45 gateways only one had traffic. A storage node that was cut off from all gateways stayed healthy, and its shards refused writes for the 30 s of the test.

**Cause.** Since [a sample of gateways](../fewer-frames.md#probes-and-acknowledgements) judges the nodes, the others complained to nobody. An observer without traffic suspects nothing.

**Fix.** A gateway outside the sample judges a node whose probes have been late for 0.8 s while nobody suspects it. Its complaint goes to the two reference nodes. It is no vote, but makes the observers probe.
The gateway stops as soon as the node is suspected, so a busy fleet adds no probes.

**Rejected.** An alert without references: a gateway that is short of CPU would keep the observers probing every node.

**Test.** `sim.TestGatewayOutsideTheSampleAlertsIdleObservers`.

**What remains.** Such a gateway ignores a delay below 100 ms, and the eviction takes up to 4 s instead of 2.
