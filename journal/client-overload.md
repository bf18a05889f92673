# One overload controller per client process

## Problem

`overload-shared-partition` on 32 vCPUs reached 0.76 of its control. Every 3 to 4 s the generator's process fell 300 ms behind and the servers went idle.
With a contended host the same load broke 69 and 79% of its actions, and served nothing for 3 to 6 s. The generator has 48 SDK clients in one process,
as a service with one client per tenant would. `overload-starved-client` has one client, so it had never shown this.

A smaller case reproduced it in every run: 12 clients in a process with two CPUs, and the workload `service`. It is now `overload-starved-service`.
In one such run, action p99 was still near 2 s nine seconds after the burst.

## Cause

A trace of one client's controller showed three faults.

- **Each client had its own controller for one shared queue.** Their shares drifted apart, because each sets its capacity from its own throughput. The traced client fell from
  11,000 to 1,000 calls/s without lowering the delay, so it took the delay for an outside one and raised its target from 23 to 104 ms. That presumably starves the
  next client in turn; only one was traced.
- **A healthy client reported only delays above 0,** so it learned a usual delay of 4 to 15 ms where the mean was about 1 ms.
- **It had the targets of a storage node,** where a request waits once. In a client, as in a gateway, the response waits again. Admitted actions took 0.6 to 1.3 s of their 2 s.

The first guess was that a single client accepts the delay of one pause. Its trace showed no accepted delay, only the high target.

## Variants

Three clusters ran side by side on 10 vCPUs each, with a given capacity of 600 or 800 actions/s and a burst of five times that. The host withheld 7 to 17% of the CPU time.
The first row ran beside each of the others.

| 12 clients | Broken actions | Goodput over the given capacity | Admitted p99, ms |
| --- | --- | --- | --- |
| Before, five runs | 56 to 78% | 0.32 to 0.47 | 1,958 to 1,991 |
| Delays of 0 and a gateway's targets (A) | 46%, 53% | 0.53, 0.40 | 1,974, 1,901 |
| A, with half the limit and no tolerance | 6%, 0.1% | 0.86, 0.65 | 1,925, 1,909 |
| One controller and one monitor per process (B) | 0, 0, 4.6% | 0.92, 0.69, 0.64 | 1,229, 1,245, 1,966 |
| **A and B** | 0, 0, 0 | 0.98, 0.74, 0.70 | 655, 631, 680 |

| One client, two runs each | Broken before | With A | Admitted p99 before, ms | With A |
| --- | --- | --- | --- | --- |
| `service` on two CPUs | 1.8%, 2.1% | 0, 0 | 1,868, 1,851 | 705, 733 |
| `chat` on one CPU | 0, 0 | 0, 0 | 848, 590 | 522, 352 |

The third variant still accepted the other clients' delay in one run, and would refuse sooner in an application that is merely busy. It was three lines and was not committed.

A also lowered the limit at which shedding starts. Review showed in virtual time that an outside delay of 20 ms then refused 13% of the actions of 30 stages, against none before.
So the final code keeps that limit and lowers only the targets that apply during a clear overload.

A client with its own `Config.Network` at first kept its own controller; [bugs/own-network-clients-time-out.md](bugs/own-network-clients-time-out.md) has the fix.

Gateways that share CPUs could have it too. With 48 of them on 8 vCPUs, none accepted a delay in a shortened `burst-http-no-reuse`, which broke no action, and one did in `burst-http-retries`.
