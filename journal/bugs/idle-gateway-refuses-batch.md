# An idle gateway refused part of an HTTP batch with 29 MB of results

- **Found by** the model-run test of the memory limits: 10,000 scans of 7 rows of 400 bytes got 429 in 17 of 22 batches.
- **Cause:** a charge above 60% of the response pool passes only as the pool's only large one. A trace of the refusals showed other large
  charges, without a tenant: the fragments of the same batch's remaining storage responses.
- **Fix:** those fragments are transient charges (`Charge.IsTransient`). While the pool is within its limit, they do not count against a
  tenant's only large charge. The same input gets no 429 in 28 batches, nor do rows of 440 bytes in 22.
- **Test:** `ledger.TestOnlyLargeChargeGrowsBesideTransientCharges`.
- **Cost:** the pool's bound is unchanged. Speed was not measured.
