# One figure for headroom, and an autoscaler

**Problem.** The only signals of load were the queue delay and the CPU time. A model that tried kvgate as a demanding user could not say how much headroom was left.

## What predicts the start of shedding

One gateway on its own CPU served `small-batch`, and shed from about 19,000 actions a second.

| Actions/s | Share of capacity | CPU | Queue wait | CPU squared |
| --- | --- | --- | --- | --- |
| 1,000 | 0.05 | 0.16 | 0.07 ms | 0.03 |
| 4,000 | 0.21 | 0.43 | 0.08 ms | 0.18 |
| 8,000 | 0.42 | 0.66 | 0.10 ms | 0.44 |
| 16,000 | 0.84 | 0.91 | 0.39 ms | 0.83 |
| 24,000 | 1.26 | 0.71 | 28 ms | 0.50 |

- The delay over its limit is what admission control acts on, so it is right at the limit by construction. But it is under 0.02 at 84% of the capacity.
- The CPU time is too high at a low load, because a busier server handles more calls per wake-up. It also falls once the server sheds.
- `-ln(1 - cpu)` is nearly linear too, but needs a constant for its end, and would read about half if a server with many CPUs stalled at 80%.
- The square needs no constant, and was chosen from this table and from `chat` on one shared CPU. It is a fit and no law: a workload with nothing to batch would read too low at half its capacity.
  `write-heavy`, `large-put` and `flat` were run only afterwards. The next table has the results. They are within 10% of 1 where actions first fail, and up to 0.3 off in between.

These figures are from `kvbench run steady --workload NAME --rate RATE` on four vCPUs of a busy AMD EPYC machine, with three storage nodes and one gateway. Each is one run of 8 s.

| Workload | Bottleneck | Actions/s: utilization | First unsuccessful actions |
| --- | --- | --- | --- |
| `small-batch` | A gateway on one CPU | 5,000: 0.28; 10,000: 0.62; 17,000: 0.93 | 20,000: 0.94 |
| `chat` | Storage on one CPU | 60: 0.19; 120: 0.81; 180: 0.84 | 240: 1.00 |
| `write-heavy` | Storage on one CPU | 15: 0.05; 30: 0.77; 40: 0.94 | 50: 1.00 |
| `large-put` | Storage on two CPUs | 1,000: 0.11; 3,000: 0.41; 4,000: 0.71 | 6,000: 0.94 |
| `flat` | Everything on two CPUs | 100: 0.12; 200: 0.53; 400: 0.92 | 500: 1.09 |

So the figure is the larger of the squared CPU share and the state of admission control. The latter also covers disks and compactions, and gives the demand over the capacity while the server sheds.

**Shared CPUs.** Three storage nodes on one CPU each used 0.33 of it while they shed, so a process's share of `GOMAXPROCS` never reaches 1 there. The available time is therefore
its own plus the idle time of its CPUs. By that alone, an idle gateway beside a busy process would read 1, so its time on the run queue bounds the result.

**A wrong guess.** The first version counted all of a gateway's shedding. With `write-heavy` the gateway then read 3.5 at 15% of its CPU, because it sheds for the queue in the storage nodes' sockets too.
An autoscaler would have added gateways up to its maximum. Without the link's delay it read 0.02 in the same test.

## The autoscaler

Shedding protects the steady tenants within tens of milliseconds, and a pod takes most of a minute, so scaling for a burst gains nothing. The rule waits for 2 minutes of high load and for 30 minutes of low load.
The adapter passes the gauge on without an average, which would stretch a burst past that window.

In a simulation of the autoscaler's algorithm, six hours with a tenfold burst of 90 s every 12 minutes changed the number of pods 0 times. With the default windows of Kubernetes the direction reversed 58 times.
The cost is that any burst restarts the 30 minutes, so a fleet with frequent bursts does not shrink.
