# Inferring the actions of HTTP clients

## Problem

A client without action headers had each request shed by itself. In `burst-http-retries` about 20% of the admitted actions failed after a write. In
`overload-http-tenant` the bursting tenant finished almost nothing, so the goodput was 0.62 to 0.70. [An earlier attempt](bugs/http-retries-break-actions.md) linked
the steps by their partition, which needs state on the gateway that gets the next step, and the decoding of every refused request.

## What a trace showed

The load generator marked each request with its action and step, and the gateways logged the time since the connection's previous response. On four cores, with 25 pools of
50 new actions a second each:

| Request | Share | Time since the previous response: p50, p99 |
| --- | --- | --- |
| A later step on its own connection | 97.5% of the steps | 0.4 ms, 11 ms |
| A later step on another connection whose last request was served | 1.8% | 0.4 ms, 50 ms |
| A later step on a connection whose last request was refused, or on a new one | 0.7% | 9 ms, unbounded |
| A new action after a served request | | 13 ms, 1.2 s |

So the connection is the link, and two actions that swap connections lose nothing.

## Design

- **A request that promptly follows a served one on its connection is in progress.** That needs no decoding and no shared state.
- **The threshold follows the tenant's idle time.** It settles where two thirds of the idle time lies below it. At most that share of the new actions can be mistaken for steps, so every series ends and
  the controller stays in charge. A closed loop has no idle time beyond its steps, so it gets a threshold below its own gaps and is judged as before.
- **A request in the upper three quarters of the threshold must also have the same partition,** if both have one. Only requests that follow a served one are decoded for that.
- **A series of more than 64 immediate requests is a closed loop.** That covers a bulk job beside interactive clients of the same tenant.
- **While a tenant is being refused, its connections are retired by refusals,** because the step after a closed connection reaches another gateway as a new action. At most 64 requests pass meanwhile.

## Measurements

On four cores of a busy machine, one run each with a burst of 8 s:

| Variant | `burst-http-retries`: broken | `overload-http-tenant`: broken, goodput |
| --- | --- | --- |
| No inference | 19%, at half the rate of the other rows | 20%, 0.65; 27%, 0.77 |
| A fixed threshold of 5 ms | 21% | 3.7%, 1.12 |
| A share of a third | 31%, with 11 s of steal time | 5.0%, 0.96; 4.6%, 0.95 |
| A share of half | 9.9% | 5.4%, 1.08 |
| Two thirds, and the partition | 10% | 4.8%, 1.09 |

On 32 vCPUs, one run each with a burst of 8 s, before the rule on partitions:

| Scenario and rate | Variant | Steal, s | Broken | Goodput | Others' p99 ratio | Refusal p99, ms |
| --- | --- | --- | --- | --- | --- | --- |
| `overload-http-tenant`, 1,600 | No inference | 0.3 | 19% | 0.70 | 2.3 | 26 |
| | Half | 0.1 | 11% | 0.95 | 2.9 | 16 |
| | The clients name their actions | 0.3 | 0 | 0.96 | 5.1 | 22 |
| `overload-http-flood`, 533 | No inference | 0.1 | 52% | 1.24 | 2.7 | 1,999 |
| | Half, and a [charge for timeouts](http-overhead.md#the-flood-by-arithmetic) | 0.1 | 12% | 1.51 | 4.4 | 2,007 |
| `burst-http-retries`, 1,100 | Two thirds | 0.1 | 10% | 1.33 | | 73 |
| | Half; a third (both invalid) | 185; 161 | 40%; 44% | 0.39; 0.57 | | 754; 602 |

The others' p99 rises with the goodput, as it does with named actions: storage then runs at 91% of its CPUs, and the first second of the burst decides a p99 over 8 s.

The final build, with the controller's later changes, in one run each. The first two had the full periods, and the last two a burst of 8 s and only 3 s after it.

| Scenario and rate | Steal, s | Broken | Goodput | Others' p99 ratio | Refusal p99, ms | Concurrency ratio afterwards |
| --- | --- | --- | --- | --- | --- | --- |
| `overload-http-tenant`, 1,600 | 13 | 8.1% | 0.88 | 1.84 | 11 | Within 2 |
| `overload-http-flood`, 533 | 0.8 | 6.9% | 1.23 | 3.15 | 2,007 | Within 2 |
| `burst-http-retries`, 1,100 | 0.9 | 6.8% | 1.54 | | 108 | 2.06 |
| `burst-http`, 1,100 | 0.4 | 0 | 1.85 | | 58 | Within 2 |

The earlier quiet run of `burst-http-retries` had a ratio of 2.51. Retiring by refusals may delay the rebalancing in those first seconds; no run had the full period after the burst.

## What remains

**1% is out of reach without the headers.** Between two steps the connection is idle in the pool. A refusal that ends then puts its connection on top, and a new action that arrives then takes this one.
The chance per step is about twice the pool's rate of new actions times the gap: 0.7 to 1.1% on four cores, and 2.7% in `overload-http-tenant`, whose pools start 80 actions a second. That step reaches another
gateway, to which it is a new action, and 8 of the 11 later steps follow a write. That alone breaks 5 to 20% of the actions.

Two further signals were rejected from the traces. Half of those steps follow a refusal within 2 ms, but so do 4% of the new actions, which are far more numerous. And a rank by partition, which
is the same on every gateway, was not extended to undecoded batches: in `overload-http-tenant`, where it applies while only storage sheds, 94% of those steps were refused.
