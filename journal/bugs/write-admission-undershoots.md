# Write admission undershoots after level 0 first fills

**Found by** a model-run review of the tests' margins, which ran the model of `engine.TestWritesAreAdmittedAtTheRateThatCompactionsSustain` with other seeds. It was seen only in that model, and costs only refusals.

**Symptom.** 14 of 400 cases with 100 seeds miss the test's bounds, all with a memtable of 6 s at five times the sustainable rate. In 12, one window of 30 s admits 0.75 to 0.79 of that rate, against 0.8.
In 2, about 1% of the actions of the 30 s after the overload are refused at a load of 0.4, all within one second, 4 or 10 s after its end.

**Cause.** Nothing is shed until level 0 has a backlog, so the integral learns the offered rate and is still 1.2 times the sustainable one after 3.5 minutes. Level 0 therefore peaks at 22 or 23 sublevels, where the correction
by the current count brakes hard. In the eight dips that were traced, it was the first or second window, and the mean of all windows was 0.97 to 0.99. The late refusals also came at 22 sublevels.

**Failed attempts.** Each changed how fast the integral ages, and ran the same 400 cases.

| Aging | Windows under 0.8 | Late refusals | Range of the windows |
| --- | --- | --- | --- |
| Unchanged | 12 | 2 | 0.75 to 1.15 |
| Over 48 memtables instead of 32 | 1 | 1 | 0.78 to 1.23 |
| Twice as fast above a mean depth of 16 | 4 | 2 | 0.78 to 1.15 |
| Four times as fast above 18 | 0 | 2 | 0.81 to 1.15 |
| Faster in proportion to the depth above 16 | 0 | 2 | 0.81 to 1.15 |
| Half as fast while it rises below 16 | 0 | 1 | 0.81 to 1.29 |
| Three quarters as fast then, and twice as fast above 17 | 2 | 0 | 0.78 to 1.21 |

None meets both bounds, and none was kept. The fourth to sixth rows remove the dip in the model, but change the gain of a loop that [cycles on real stores](../write-admission.md#the-loops-gain), whose compactions vary in cost.
They need runs of `overload-compaction` first, which were not made.

**Fix.** The loop now holds level 0 at 14 sublevels instead of 16, and the integral ages over 48 memtables. A constant factor moves the depth, so the correction's slope stays the same, and a slower integral only
damps the loop. With 16 there was no room for both the sublevels of one compaction and the overshoot. These ran the case with a memtable of 6 s at five times the rate, and a few seeds of the other three.

| Variant | Seeds | Windows under 0.8 | Late refusals | Range of the windows |
| --- | --- | --- | --- | --- |
| The integral leaves out the writes that deepen level 0 | 100 | 7 | 1 | 0.78 to 1.18 |
| That, over 48 memtables | 200 | 0 | 1 | 0.81 to 1.24 |
| The current count's correction capped at 2 | 100 | 0 | 0 | 0.84 to 1.15, but level 0 reached 25, where every write is refused |
| A depth of 14 by a steeper correction | 200 | 0 | 0 | 0.84 to 1.16. It would shed 40% of the usual rate from a depth of 18.4 |
| A depth of 14 by a factor, over 48 memtables (chosen) | 400 | 0 | 0 | 0.90 to 1.24 |

`overload-compaction` was not run with it.

**Tests.** `engine.TestWriteAdmissionDoesNotUndershoot` and `engine.TestDeepLevelZeroShedsNothingAfterOverload`.
