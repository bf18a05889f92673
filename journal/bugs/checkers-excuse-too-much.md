# The checkers accepted histories that no correct store produces

**Found by** a model's review of the checkers' exemptions.

| Checker | It accepted | It requires |
| --- | --- | --- |
| `test/recorder` | Any late expiry | At most `-max-expiry-delay`, 100 ms by default |
| `test/recorder` | Any version of a register with an undecided write, and a counter's surplus before that write had started | One undecided write that had started for each such result, and one value per version |
| `internal/bench/check` | Every miss of a key after a delete with an unknown outcome | One such delete for each disappearance |
| `internal/bench/check` | A refused put's value, after 64 further refusals | That a put after the last acknowledged one is pending or unknown |
| `kvbench run faults` | Any late expiry before the final read | An expiry within 1 s, except during `clock-step` |
| The simulation and `kvbench run faults` | An expiry up to 1 s early | At most 2 ms, unless a clock is stepped |

**Tests.** `TestExemptionsExcuseOnlyPossibleHistories`, `TestUnknownDeleteExcusesOneDisappearance`, `TestAppliedRefusalIsDetectedAfterManyRefusals` and `TestClockFaultExcusesLateExpiryOnlyWhileItLasts`.
`TestAccurateClocksAllowNoEarlyExpiry` has the 3 ms of an earlier bug. `TestCorrectStoreRaisesNoViolation` passes unchanged.

**What remains.** An undecided write without a request ID may have applied, so it has to excuse one result. The history checker still tolerates an expiry that is 1 s late, because it does not know the heartbeats' delay, and 1 s either way across machines.

**Cost.** 12 bytes per register of kvbench.
