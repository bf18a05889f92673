# `gmatch` iterators held more memory than they reserved

- **Found by** a model-run review of the Lua evaluator. 10,000 iterators with 32 captures held 7 MB, over twice their reservation.
- **Cause:** the charge omitted the matcher and its captures.
- **Fix:** it includes both.
- **Test:** the `gmatch` case of `TestReservationsCoverMemory`.
- **Cost:** each `gmatch` counts 128 bytes more toward a run's 32 MiB, and 32 per capture.
