# A store that becomes much slower causes refusals at half its capacity (open)

**Found by** a model's review of the history: commit f5e16e8 removed two cases from `TestDelayThatLoadDoesNotCauseRefusesNothing`. They were right, and the system fails them.

**Symptom.** In the admission model, 80 ms more for each request refuses 3.9% of the actions of a run of 20 s, and 0 to 100 ms more refuses 6.8%. The refusals end within 6 s, and no action breaks.

**Cause.** A long, constant delay with many waiting requests is also what a saturated server shows to clients with a fixed concurrency. The controller tells the two apart by shedding and watching the delay.

**Failed attempt.** Shedding only while the delay grows makes both cases pass, and five other tests fail: a delay of 1 s causes no shedding, and a creeping queue reaches a p99 of 1.6 s.
A fix needs a measure of the resource's utilization, which a remote disk or a route does not give.

**Tests.** `admission.TestExpectedFailureMuchSlowerStoreCausesRefusals` has the two cases. `TestLongDelayThatLoadDoesNotCauseIsAcceptedAfterOneTrial` bounds the refusals.
