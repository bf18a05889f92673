# Shedding returns after a flood (open)

**Found by** the model-run check of the promises. All storage nodes lost power during a flood. About 2 s after it ended, they shed ordinary load for 3.5 s.

**Reproduced** in the admission model, only for a server that starts during the flood. A pause of 300 or 500 ms, 1 to 3 s after the flood, refused up to 2.7% of the actions of the next 14 s.
Pauses from 4 s on refused almost none. A server that had run for 10 s before the flood refused nothing in 32 such cases. The real run has no trace, so it is an inference that this was its cause.

**Cause.** A server learns its usual rate only while nothing is shed. One that starts in a flood has learned about 100 of 600 actions/s, so for 4 s after the flood the ordinary load looks like a surge.
In a surge, a short delay starts an overload.

**No fix was tried.** The candidate is to take the current rate as the usual one when an overload ends. [overload-loop.md](../overload-loop.md) shows its risk: a usual rate that is too high delays the detection of the next burst, which breaks actions.

**Test.** `admission.TestExpectedFailurePauseAfterStartInFloodCausesRefusals`.
