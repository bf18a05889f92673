# A sidecar collected the results of HTTP batches before reserving their memory

- **Found by** reading.
- **Cause:** a batch collects up to 32 MiB from several responses, and was charged only when it wrote its own. If it had a write, that charge could not be refused.
- **Fix:** each response to a batch is charged to the HTTP port's pool as it arrives. If it does not fit, the batch's unfinished reads in that stage get 429 at once,
  and the writes keep their results.
- **Test:** `client.TestBoundedBatchRefusesReadsThatAreNotReserved`.
- **Remains:** a response is received whole before its charge. What is in flight to a sidecar is bounded by the gateways' pools.
- **Cost:** none.
