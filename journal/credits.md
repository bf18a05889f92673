# Levels against server-issued credits

## Problem

An overloaded server publishes levels, and each gateway and client then admits a fraction of the new actions. A fraction does not bound what is
admitted when the demand changes, and needs an estimate of the refused demand. Credits, as in Breakwater (OSDI 2020), bound it directly. Both were built
into the real SDK, gateway and storage node, and compared in virtual time.

Commit b10ae90 has the credits, and 1d5f370 removes them. The figures were measured with the same code on top of e5a3b75. The controller changed between
that commit and b10ae90, so the figures will not repeat exactly there. The design follows the paper's main ideas from memory, and is not a reproduction of it.

```sh
KVGATE_CREDITS_ENABLED=1 go test ./internal/bench/scenario -run RandomWorkloads -v -workloads.first-seed 1 -workloads.capacity 212
```

## The credits

- Only a new action needs a credit. A storage node cannot see an action end, so credits are issued at a rate, and are not returned as in Breakwater.
- Each gateway reports its demand with its storage requests. The response grants it a part of the node's rate, in proportion to that demand, for up to 1 s.
- A gateway's bucket fills at the lowest rate of any node, or of its own controller. A tenant below its max-min share may overdraw it.
- A gateway grants a credit with a response to a client that has refused actions. Any gateway accepts that credit. A client without one asks at most every 50 ms, and
  refuses other actions without sending.
- The detection of an overload, the delay signal and its targets are those of the levels, so only the mechanism differs. Priorities, tenant weights and hot partitions were not built.

## Tuning

Each cell has the goodput over the capacity and the p99 of admitted actions in ms. Empty cells were not run.

| Variant | Seed 1 | Seed 2 | Seed 5 | Seed 9 |
| --- | --- | --- | --- | --- |
| Levels | 1.29, 251 | 1.83, 35 | 0.92, 676 | 1.59, 840 |
| Breakwater's additive increase and multiplicative decrease, 0.02 each per 10 ms | 1.34, 217 | 1.60, 60 | 0.88, 618 | 1.74, 1171 |
| The same with 0.01 and 0.04 | 1.18, 201 |  |  |  |
| Rate from the measured capacity, gain 0.6, bucket of 20 ms | 1.48, 399 | 1.50, 69 | 0.98, 647 | 1.46, 823 |
| Gain 0.3 | 1.50, 467 | 9.91, 183 |  |  |
| Gain 1.2 | 1.47, 399 | 1.48, 57 |  |  |
| No credits at clients | 1.39, 268 | 9.88, 157 |  |  |
| **Bucket of 100 ms, used below** | 1.48, 397 | 1.88, 41 | 0.97, 631 | 0.90, 799 |

Breakwater's rule took 4 s to recover on seed 9, and with it 0.5% of the other tenants' actions failed on seed 2. The bucket was chosen on seeds 1 and 2, and then turned out worse on seed 9.
Seed 2 can serve nearly 10 times its stated capacity at a p99 of 160 ms. Its high goodputs mean that nothing was shed, and that the other tenants' p99 rose from 10 to 160 ms or more.

## Results

Each cell has levels, then credits. Both got identical traffic, at a capacity from one earlier search with levels. There is one run per cell, and runs
are not deterministic: two runs of seed 13 with levels had goodputs of 1.35 and 1.14. The last column is for the seeds whose burst is a tenant of its own.

| Seed | Capacity | Goodput | Admitted p99 (ms) | Recovery (s) | Refusal p99 (ms) | Success of the other tenants |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 212 | 1.29, 1.48 | 251, 397 | 0.75, 0 | 0.2, 0.6 | |
| 2 | 189 | 1.83, 1.88 | 35, 41 | 0, 0 | 0.0, 0.2 | 100.00%, 100.00% |
| 3 | 648 | 0.83, 0.81 | 245, 238 | 0, 0 | 0.0, 0.2 | 100.00%, 88.81% |
| 4 | 149 | 1.70, 1.54 | 1270, 868 | 0.5, 0.25 | 1.9, 1.3 | |
| 5 | 819 | 0.92, 0.97 | 676, 631 | never, never | 8.1, 11.5 | |
| 6 | 687 | 0.94, 1.30 | 151, 330 | 0.5, 0.25 | 0.4, 1.4 | |
| 7 | 772 | 0.75, 0.59 | 1196, 844 | 0, 0.25 | 0.0, 0.2 | 100.00%, 64.00% |
| 8 | 239 | 0.98, 1.12 | 365, 362 | 0.5, 0.25 | 0.3, 0.4 | |
| 9 | 200 | 1.59, 0.90 | 840, 799 | 0.25, 0.25 | 0.3, 0.4 | |
| 10 | 2501 | 0.89, 0.93 | 399, 510 | 0.5, 1 | 0.0, 0.2 | |
| 11 | 512 | 1.65, 1.55 | 852, 672 | 0.5, never | 0.2, 0.7 | |
| 12 | 772 | 1.08, 1.10 | 238, 216 | 0.5, 0.5 | 0.0, 0.2 | |
| 13 | 189 | 1.14, 1.28 | 528, 379 | 0.75, 0.25 | 0.3, 0.2 | |
| 14 | 253 | 1.28, 1.22 | 1008, 844 | 1, 1.25 | 1.0, 1.5 | |
| 15 | 483 | 1.02, 1.12 | 414, 311 | 0.75, 0.75 | 0.3, 0.6 | |
| 16 | 253 | 0.96, 1.01 | 598, 422 | 0.75, 0.5 | 0.3, 0.9 | |

Levels met the targets (recovery within 2 s, goodput of 0.9, at most 1% broken) on 12 of 16 seeds, and credits on 12. The geometric mean of credits over levels
is 1.00 for goodput and 0.96 for the admitted p99. The only broken actions were 0.7% with levels on seed 4.

The sparse fleet has 48 gateways and 1,200 clients (`-workloads.sparse`):

| Seed | Capacity | Goodput | Admitted p99 (ms) | Recovery (s) | Refusal p99 (ms) | Success of the other tenants |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 212 | 1.14, 1.20 | 754, 901 | 0.75, 0.25 | 0.7, 0.5 | |
| 2 | 189 | 2.30, 7.41 | 262, 473 | 0, 0 | 0.0, 0.2 | 100.00%, 99.96% |

Credits were expected to fail there, because most of them would be held by idle clients. They did not: a client gets a credit only after it has refused an action.
On seed 2, however, they shed too little to protect the other tenants, whose p99 was 485 ms against 105 ms with levels.

## Decision

Levels stay. Goodput, latency and recovery are equal within the noise, so the shared delay signal seems to matter more than the mechanism. Credits protected other
tenants less: on seeds 3 and 7, 11% and 36% of their actions were refused, against none. The probable cause is that a gateway sees too few actions of each
tenant to tell its share, whereas a storage node computes levels from all of them. Credits per tenant might repair that, at the price of state for every pair of gateway and tenant.

Credits also need state for each holder on every node, and a rule for which of an action's concurrent first requests pays. With levels, every process
reaches the same decision from the action's ID.
