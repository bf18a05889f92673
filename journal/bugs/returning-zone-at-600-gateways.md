# A returning zone does not unbalance 600 simulated gateways

**Suspected** from [the run of the whole fleet](../scaling.md#the-whole-fleet), in which the busiest gateway had 5.11 times the mean concurrency after a zone returned. That build lacked the
handling of returning gateways and broken links, which had been checked with at most 150 gateways.

**Check.** `sim.runZoneReturn` ran the real SDK and servers with 600 gateways and 3 storage nodes. Each client sends 12 reads every 10 s. A zone is cut off for 25 s, two gateways keep a broken link to its
storage node, and the measurement starts 10 s after the return. The test's bound on the ratio is 2.

| Clients | Fault | Ratio over 10 s | Over 30 s | The zone's share over 30 s | Slowest read |
| --- | --- | --- | --- | --- | --- |
| 3,333 | None | 1.56 | 1.41 | 0.34 | 16 ms |
| 3,333 | The zone returns, two runs | 1.66, 1.70 | 1.57, 1.55 | 0.40, 0.40 | 16 ms |
| 5,000 | The zone returns | 1.55 | 1.45 | 0.39 | 16 ms |

Neither cause of the 5.11 appears: no read waits for seconds, and the zone's gateways get slightly more than their third, not a quarter of it. The simulation has no CPU limits and no 120 storage nodes, and the real fleet was not run again.

**Why it had not finished before.** The simulated network woke every connection for each blocked link and each new host, and every pending dial for each dial's timer. `Network.Partition` fixes the first.
These runs avoided the other two with temporary patches, gave each client two seeds, and started the clients' loops after all had connected. They took 5 to 10 minutes each, so the regular test keeps its 36 gateways.
