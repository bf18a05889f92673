# A store that becomes much slower causes refusals at half its capacity

**Found by** a model's review of the history: commit f5e16e8 removed two cases from `TestDelayThatLoadDoesNotCauseRefusesNothing`. They were right, and the system failed them.
**Fixed** for delays that take up to about half of an action's timeout. Beyond that, refusals are intended.

**Symptom.** In the admission model, 80 ms more for each request refused 3.9% of the actions of a run of 20 s, and 0 to 100 ms more refused 6.8%. The refusals ended within 6 s, and no action broke.

**Cause.** Any delay above the limit for 2 s was an overload. The controller told a slow store from a full one only by shedding and watching the delay.

**Fix.** A standing delay starts no overload while it is constant, the demand has not grown, and the actions can afford it. After 10 s of that it is excused.
The queue of a server at its capacity follows the random arrivals, so it is rarely constant for long.

**Measurements,** in the model, as runs with a refusal among 10 seeds at each of 5, 15, 50 and 80% of the capacity: 60 ms more went from 36 to 0, and 80 ms from 40 to 1. From 95 ms on, all still have one.

**Failed attempts.**

- Shedding only while the delay grows: a delay of 1 s causes no shedding, and a creeping queue reaches a p99 of 1.6 s.
- Excusing an affordable delay after 2 s passes every earlier test. But at 97 to 104% of the capacity it excuses real queues, and a burst after that broke up to 2,078 actions, against none.
- Also requiring a deviation under 8% for those 2 s still excused some, and the burst's p99 reached 1.98 s. With 10 s, it is 447 to 962 ms in the same 24 cases, against 441 to 980 before.

**Longer delays.** The first bound was a third of an assumed timeout of at least 1.6 s, and 1/16 of it per request. The controller now knows the requests' real remaining time, and accepts a constant delay while one more stage
than an action has would still fit into its harmonic mean. With 6 stages and 2 s, 120 and 180 ms more refuse nothing in 5 seeds at each of 15, 50 and 80% of the capacity. 0 to 240 ms refuses nothing at 50 and 80%.
A bound relative to the mean let a real queue pass as constant in 1 of 40 runs at the capacity, and a burst then broke 1,642 actions. So the deviation is also at most 12.5 ms.

**What remains.** At 150 actions/s or fewer, a delay of 0 to 240 ms has too few samples to look constant, and up to a fifth of the actions of a run of 30 s are refused. With 0 to 360 ms it is up to a third, at any rate. From 250 ms on, which is
three quarters of the timeout, about half are refused. Only the resource's utilization would tell such a delay from a queue, and a remote disk or a route does not give that.

**Tests.** In `admission`: the cases of `TestDelayThatLoadDoesNotCauseRefusesNothing`. `TestQueueAtTheCapacityIsNotExcused` fails with the second attempt.

**Cost.** A server that loses capacity under callers with a fixed concurrency keeps such a queue without shedding.
