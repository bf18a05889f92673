# A batch within 16 MiB failed as too large

- **Found by** the model-run tests of the SDK and of the limits. 10,000 puts of 16,670,000 bytes failed through the SDK and a sidecar, and succeeded on a gateway's HTTP port.
- **Cause:** the SDK checked the size before it added request IDs, and the gateway after. Cursors did not count at all, so a batch of scans could exceed the transport's limit and fail as `unavailable`.
- **Fix:** `ValidateRequest` leaves native IDs out, and refuses a batch that exceeds 17 MiB with its cursors. `PayloadBytes` is unchanged, because applied results depend on it.
- **Test:** `TestGeneratedRequestIDsDoNotCountTowardBatchSize` and `TestCursorsCannotExceedTransportLimit`.
- **Cost:** a batch with over 1 MiB of cursors, between 17 and 18 MiB in all, is refused. An older gateway still counts the IDs.
