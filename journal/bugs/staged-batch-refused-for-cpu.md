# A batch outside an action was refused for lack of CPU

- **Found by** the model-run test of the SDK. A CPU-bound job lost 14 to 82% of its batches that read and wrote one key.
- **Cause:** the stages of such a batch get an action of their own, which local shedding took for the caller's.
- **Fix:** that action is marked as implicit, and is exempt.
- **Test:** `TestStagedBatchOutsideActionIsNotShedForLocalDelay`.
- **Cost:** none.
