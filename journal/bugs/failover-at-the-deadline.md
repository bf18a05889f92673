# A failover just before the deadline made a refused write's outcome unknown

**Found by** `sim.TestClientStaysWithItsCluster`, which failed in 9 of 400 runs of beb1449a.

**Cause.** Retries after a refusal stop in the last tenth of the timeout, but failovers after an unsent frame did not. A failover could be in flight at the deadline,
so a write that no gateway had accepted ended as `outcome_unknown` instead of `unavailable`.

**Fix.** A failover that would start in the last tenth is not sent. The test then failed in 0 of 600 runs.
