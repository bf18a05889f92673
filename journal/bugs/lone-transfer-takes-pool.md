# One transfer takes a whole pool

**Found by** the model-run test of the guards.

**Symptom.** One HTTP connection that claimed a batch of 32 MiB and sent 20 KB got every other tenant's puts of 300 KB refused.

**Cause.** The batch reserved 40 MiB, the whole request pool, and passed as the only transfer of its size class.

**Fix.** In every pool, the part of a charge beyond 75% does not reduce what is free. Its own tenant gets no further large transfer, and the others keep their quarter.
Reserving as the bytes arrive would not do: a client can send all but the last byte.

**Tests.** `TestChargeBeyondAShareLeavesAQuarterToOtherTenants`, `TestLongestBatchBodyLeavesMemoryToOtherTenants`.

**Cost.** Beside such a transfer, a pool can hold up to a quarter of its limit more: 10 MiB of requests on a gateway.
