# A write was refused 6.2 s after flows between storage nodes were dropped

`kvbench run faults --seed 413163008` failed once at commit ec194861, on 4 cores of a busy machine. During a move and a split, the flows between storage nodes were dropped. A probe's write got
"storage is overloaded" 6.2 s later, and the limit is 5 s. The history had no violation. The nodes' logs show the periodic checksums of ten shards in the same seconds.

The seed does not repeat the fault's variant. With `faults: {kinds: [dropped-flows]}`, that code and 900bfd96 each passed 48 such faults on 4 cores, 20 of them between storage nodes.

**Reproduced** in the admission model. The real run has no trace, so it is an inference that this was its cause.

**Cause.** While the callers wait for a dead connection, a server learns their absence as its usual load: 46 instead of 208 actions/s after 3.5 s. For about 4 s after the outage the ordinary load is then a surge,
in which a short stall starts the shedding.

**Fix.** A rise that a server has absorbed for half a second, with no queue and no refusal, becomes its usual load within the next half. This replaces the rule for [a server that starts in a flood](shedding-returns-after-flood.md).

A throwaway test drew 400 servers for each row, with 100 to 2,000 actions/s of capacity and 1 to 16 stages. Each paused for 100 to 400 ms, from 1.7 to 3.2 s after the event. The cells count those that then refused an action.

| Event | Before | After |
| --- | --- | --- |
| None | 0 | 0 |
| No arrivals for 0.3 to 6 s | 29 | 2 |
| Answers stop for 1 to 3.5 s, with a bounded number of callers | 7 | 0 |
| The same without a bound | 15 | 12 |
| A burst | 14 | 8 |

**Rejected.** A usual load that falls slowly would hide a burst after any real fall of the load. A first version stopped learning as soon as the rise was within the noise, and failed the test of the flood.

**Test.** `admission.TestPauseAfterAnOutageRefusesNothing`.
