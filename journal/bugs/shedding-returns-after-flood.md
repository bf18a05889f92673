# Shedding returns after a flood

**Found by** the model-run check of the promises. All storage nodes lost power during a flood. About 2 s after it ended, they shed ordinary load for 3.5 s.

**Reproduced** in the admission model, only for a server that starts during the flood. A pause of 300 or 500 ms, 1 to 3 s after the flood, refused up to 2.7% of the actions of the next 14 s.
Pauses from 4 s on refused almost none. A server that had run for 10 s before the flood refused nothing in 32 such cases. The real run has no trace, so it is an inference that this was its cause.

**Cause.** A server learns its usual rate only while nothing is shed. One that starts in a flood has learned about 100 of 600 actions/s, so for 4 s after the flood the ordinary load looks like a surge.
In a surge, a short delay starts an overload.

**Fix.** A server that has been healthy for under 2 s learns its usual rates ten times faster in the last half second of an overload, when nothing is shed any more.
Other servers do not, because a usual rate that is too high [delays the detection](../overload-loop.md) of the next burst.

[A general rule](refusal-after-dropped-flows.md) has since replaced it.

**Test.** `admission.TestPauseAfterAFloodRefusesNothing`. The real run was not repeated.
