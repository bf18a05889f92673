# The retry of an applied write was rejected as too far in the future

**Found by** a model-run test of the fixes for wrong clocks.

**How it showed.** With one storage clock and a client 3 h ahead and another node down, a write applied. Once that node was back, its retry and its resolve got
`invalid_argument`.

**Cause.** The limit on a request ID's time uses the later of two clocks that disagree, and so can fall again. It was checked before the record.

**Fix.** From entry version 4 on, an ID past that limit is rejected only if it has no record.

**Test.** `TestRequestIDKeepsItsResultAfterTheLaterClockIsOutvoted`.

**Cost.** One lookup for each rejected ID.
