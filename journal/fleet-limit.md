# A tenant's limit for the whole fleet

[docs/configuration.md](../docs/configuration.md#a-limit-for-the-whole-fleet) describes the feature.

## Problem

`max_calls_per_second` is per gateway, so a tenant's limit doubled whenever an autoscaler doubled the gateways. Dividing it by their number does not work at the target size: 3,000 calls/s over 600
gateways is one action per gateway and minute, and each client uses only a few gateways.

## What a gateway gets

These options were reasoned about, and only the last was built.

| Option | Outcome |
| --- | --- |
| A share of the rate, by recent demand | Rejected. A gateway's past demand says nothing about an action that it sees once a minute, and the later requests of an action reach other gateways |
| Leased tokens | Rejected. With fewer actions in the bucket than gateways, most gateways hold none, and must refuse or ask on the request path |
| Gossip | Rejected. It takes several rounds among 600 gateways, which have no connections to each other |
| One bucket, and a fraction of new actions for all gateways | Chosen. It needs no share, so uneven load and new gateways need no handling, and the bucket makes the average exact |

The bucket is on the leader of the first shard, because all gateways learn of its replacement at once, and a slow node loses that leadership. It is only in memory. Each report repeats the
gateway's last throttle, so a new leader continues from it. A gateway admits every nth action from a random start instead of drawing for each, because HTTP checks a request twice. Ranking by action ID
would count each retry of a refused action as demand that can never be admitted.

## The control loop

The fraction is the allowed calls over the offered starts times the mean size of an action. A model runs real limiters on 4, 60 and 600 gateways in virtual time. The figures are admitted calls over the limit.

| Version | Actions of 6 s | Actions that shrink 75 times |
| --- | --- | --- |
| Size averaged over 5 s; a debt of one bucket stops all new actions | 0.85 to 0.96, oscillating | 0.97 |
| Size averaged over 20 s | 0.95 to 0.97 | 0.68 |
| 20 s, and 1 s while the tenant makes under half of its calls | 0.92 to 0.96, but 0.74 to 0.93 with neighboring constants | 0.97 to 0.98 |
| The same, and debt is repaid with a time constant of 10 s | 1.06, and 0.99 to 1.01 after a minute | 0.92 to 0.95 |

My first guess was that the estimate of the size caused the oscillation, and tuning it gave erratic results. Stopping all starts was the larger cause: calls went on without starts,
which inflated the estimate. Actions of 15 s still swing between 0.1 and 2.0 in periods of 20 s, with a mean of 0.99 over 3 minutes. Repaying over 10 buckets instead of 10 s gave only 0.88 at half an action per second.

With actions of 30 ms, every case is between 0.94 and 1.05 and breaks no action: 1.2 to 20 times the limit, half of the load on one gateway, gateways that come and go, a failover every 9 s, short bursts,
and limits of 100, 10 and 0.5 actions per second. The last has only 90 actions in a run. With five other seeds, one run of 80 actions gave 0.89. At three quarters of the limit, at most 0.7% of the actions are refused.

The tester found that each failover dropped the debt. With a burst of 30 times the limit in every fifth second and a failover every 12 s, the model gave 1.52 to 2.08. Passing the debt on in the throttle gave 1.37 to 1.40,
and also repeating the admitted calls of unanswered reports 1.24 to 1.35. A report whose answer is lost then counts twice. The new leader credits the age of the throttle, or steady tenants get 0.89.
The rest is probably the maximum debt, which one burst during a failover exceeds. Bursts of 10 times the limit with nothing between them get 0.78 to 1.01, with or without the debt passed on.

## Measurements

On real processes that shared 4 cores, with SDK actions of 301 calls in four requests. A cell has the calls per second in each 10 s from the start of the load, so the first includes the burst. No action broke.

| Limit; offered actions/s | 4 gateways | 24 gateways |
| --- | --- | --- |
| 30,000; 300 | 33,862, 29,859, 29,979 | 33,782, 29,698, 29,889 |
| The same, four fifths through one gateway | 34,434, 29,227, 30,220 | 35,387, 30,892, 29,317 |
| The same, while half of the gateways stop | | 33,712, 29,748, 30,089 |
| 900; 15 | 1,444, 722, 872, 903, 903, 872 | 1,354, 782, 1,023, 752, 903, 993 |
| 30,000; 80 | None of 1,612 refused | None of 1,523 refused |

With a limit of 5,000 on 4 gateways, HTTP batches got 4,981 to 5,025 after the first 8 s. Redis pipelines through a sidecar got 4,853 to 5,338. They named no actions, and about a tenth of those broke.
With `KVGATE.ACTION` they got 4,902 to 5,017, and none broke.

## Behavior at the limit

No request waits for the limit. Each gateway reports its usage to the leader of the first shard every 100 to 500 ms, and gets back the fraction of the tenant's new actions to admit.

- The limit refuses an [action](../docs/overload.md#what-to-do-in-a-service) at its first request, so name your actions. A request or Redis pipeline without one is admitted or refused by itself, except that up to 64 HTTP requests that [follow a served one at once](../docs/api.md#connections) count as its action. Priorities have no effect.
- A burst may use one second of the limit, or ten actions if that is more. A sudden jump passes for up to half a second, and the tenant repays that over the next 10 s or so. Idle time earns no more than that burst, so a tenant that sends only bursts can average less than its limit. At half of the limit, with rare batches of 0.45 s of it, up to 0.9% of the requests were refused.
- Actions in progress are refused only once the tenant is 20 s of its limit in debt, and no new action has been admitted for 2 s. That is how a service that only continues the actions of others is limited.
- The 10% hold over a minute or 100 actions, whichever takes longer. If the actions themselves last over about 10 s, the rate swings between a tenth and twice the limit, and holds over several minutes.
- If that leader fails, the gateways keep their fractions for 3 s and turn to the next, which takes over the debts. A burst in that time is throttled late, and debt above 20 s of the limit is dropped: bursts of 30 times the limit with a failover every 12 s averaged up to 1.35 times the limit. A network partition can give each side the whole limit. Gateways of an earlier release ignore it.

## Exact rules that the manual leaves out

`max_fleet_calls_per_second` holds within 10%, however the tenant's calls are spread over the gateways. That is an average over a minute or 100 actions, whichever takes longer,
and over several minutes if actions last more than 10 s.

- The limit refuses an [action](../docs/overload.md#what-to-do-in-a-service) at its first request, so mark your actions. Priorities have no effect.
- A burst may use one second of the limit, or ten actions if that is more. A sudden jump passes for up to half a second, and the tenant repays it over about 10 s.
- Actions in progress are refused only when the tenant has exceeded its limit by 20 seconds' worth of calls.
- A failover can let a burst through, and a network partition can give each side the whole limit.
