# Unread batches with derived gets took a gateway to 300 MiB

- **Found by** the model-run test of the memory limits: 600 connections sent 10 puts of 20 KB with 990 gets after each, and did not read.
- **Cause:** each of the 8,300 gets beyond the result limit had a failure of its own, whose structs no pool counted.
- **Fix:** on a gateway and in a sidecar, those reads share one failure per batch. The same input peaks at 201 MiB.
- **Test:** `batchorder.TestReadsBeyondResultLimitShareOneFailure`.
- **Cost:** none.
