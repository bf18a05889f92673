# A burst of single calls was admitted, and the quiet tenant was refused

**Found by** `overload-random` with seed 414: HTTP clients that open a connection for each call, beside Redis actions of 460 calls.

**Symptom.** The gateways stopped shedding 5 s into the burst, at a delay of 17 ms against a target of 1. From then on most of the quiet tenant's actions failed, and most of the burst's succeeded.

**Cause.** The levels divide the allowance by the whole demand minus that of the spared flows. The two come from different estimators, and the burst had a quarter of the quiet tenant's calls.
The difference was often negative, so no delay produced a level. After a second without levels the overload ended, and the burst became the usual load.

**Fix.** While the delay is above its target, that difference is at least the growth of the flows that have grown. Below the target it is not, because the growth outlasts a burst by seconds.

In the package's model, over 0.1% of the quiet tenants' actions were refused beside 106 of 400 such bursts before, and beside 5 after. With ordinary bursts it was 4 in both cases.

**Test.** `admission.TestBurstOfFewExpensiveCallsIsShed`.
