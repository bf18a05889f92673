# Unread HTTP lookups of an atomic write took a gateway to 700 MiB and a sidecar to 1 GiB

- **Found by** the model-run test of the memory limits: 1,500 connections looked up an atomic batch of 9,999 puts and did not read.
- **Cause:** the HTTP response was charged for the outcome's encoded size, a tenth of its decoded results, and was never refused.
- **Fix:** it is charged `Result.MeasureMemory`, and refused when the pool does not cover it, unless it is a resolve that may have fenced the
  write; that outcome has no result. The same input peaks at 115 MiB on a gateway and at 333 MiB on a sidecar.
- **Test:** `httpapi.TestOutcomeIsChargedForItsDecodedResults`.
- **Cost:** a lookup or resolve with a large outcome can get 429 while the response pool is full.
