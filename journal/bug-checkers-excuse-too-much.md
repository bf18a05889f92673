# The checkers accepted histories that no correct store produces

**Found by** a model's review of the checkers' exemptions.

| Checker | It accepted | It requires |
| --- | --- | --- |
| `test/recorder` | Any late expiry | At most `-max-expiry-delay`, 100 ms by default |
| `test/recorder` | Any version of a register with an undecided write, and a counter's surplus before that write had started | One undecided write that had started for each such result, and one value per version |
| `internal/bench/check` | Every miss of a key after a delete with an unknown outcome | One such delete for each disappearance |
| `internal/bench/check` | A refused put's value, after 64 further refusals | That a put after the last acknowledged one is pending or unknown |
| `kvbench run faults` | Any late expiry before the final read | An expiry within 1 s, except during `clock-step` |

**Tests.** `TestExemptionsExcuseOnlyPossibleHistories`, `TestUnknownDeleteExcusesOneDisappearance`, `TestAppliedRefusalIsDetectedAfterManyRefusals` and `TestClockFaultExcusesLateExpiryOnlyWhileItLasts`.
`TestCorrectStoreRaisesNoViolation` passes unchanged.

**What remains.** An undecided write without a request ID may have applied, so it has to excuse one result. The history checker still tolerates 1 s of error in an expiry; the recorder tolerates 2 ms of an early one.

**Cost.** 12 bytes per register of kvbench.
