# A store that becomes much slower causes refusals at half its capacity

**Found by** a model's review of the history: commit f5e16e8 removed two cases from `TestDelayThatLoadDoesNotCauseRefusesNothing`. They were right, and the system failed them.
**Fixed** for delays that take up to a third of an action's timeout, and **open** for longer ones.

**Symptom.** In the admission model, 80 ms more for each request refused 3.9% of the actions of a run of 20 s, and 0 to 100 ms more refused 6.8%. The refusals ended within 6 s, and no action broke.

**Cause.** Any delay above the limit for 2 s was an overload. The controller told a slow store from a full one only by shedding and watching the delay.

**Fix.** A standing delay starts no overload while it is constant, the demand has not grown, and the actions can afford it. After 10 s of that it is excused.
The queue of a server at its capacity follows the random arrivals, so it is rarely constant for long.

**Measurements,** in the model, as runs with a refusal among 10 seeds at each of 5, 15, 50 and 80% of the capacity: 60 ms more went from 36 to 0, and 80 ms from 40 to 1. From 95 ms on, all still have one.

**Failed attempts.**

- Shedding only while the delay grows: a delay of 1 s causes no shedding, and a creeping queue reaches a p99 of 1.6 s.
- Excusing an affordable delay after 2 s passes every earlier test. But at 97 to 104% of the capacity it excuses real queues, and a burst after that broke up to 2,078 actions, against none.
- Also requiring a deviation under 8% for those 2 s still excused some, and the burst's p99 reached 1.98 s. With 10 s, it is 447 to 962 ms in the same 24 cases, against 441 to 980 before.

**What remains.** A longer delay could be a queue that is about to cause timeouts, and excusing it doubles the limit. Only the resource's utilization would tell, which a remote disk or a route does not give.
A delay that varies over hundreds of milliseconds is not constant either.

**Tests.** In `admission`: the two cases are back, `TestQueueAtTheCapacityIsNotExcused` fails with the second attempt, and `TestExpectedFailureMuchSlowerStoreCausesRefusals` has 120 ms.

**Cost.** A server that loses capacity under callers with a fixed concurrency keeps such a queue without shedding.
