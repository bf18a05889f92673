# Gateways that resumed from a pause got too little load

**Found by** `TestPausedZoneRegainsItsShare`, whose workload was then [changed to pass](../balancing.md).

**Symptom.** In a nearly idle fleet, a zone's gateways had 0.81 of the mean concurrency from 2 to 7 s after a pause of 4 s. The test's bound is 0.85.

**Cause.** The calls that had waited for the whole pause raised a gateway's average concurrency by orders of magnitude, and the fleet's mean with it. With a half-life of 200 ms that took seconds to fade.

**Fix.** A gateway's average is at most 8 times the fleet's last mean, or 1 call if that is more. Clients treat everything above twice the mean alike. Without the second term, the bound and the mean
would lower each other to 0 while one gateway of many has all the load.

**Tests.** `TestPausedZoneRegainsItsShare/idle_fleet` has the original workload and bounds. `balancer.TestCallsThatWaitedForPauseLeaveShortTrace` and `TestOnlyLoadedGatewayKeepsItsRatio`.

**Cost.** The reported concurrency grows at most eightfold per 100 ms, and `kvgate_gateway_concurrency_ratio` can understate a ratio above 8.
