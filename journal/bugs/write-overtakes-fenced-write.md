# A resent pipeline fenced its own write and applied the next one

**Found by** the model-run test of the client packages.

**Symptom.** After an unknown outcome, the second run of `get(data)`, `set(data)`, `set(ready)` gave `FENCED` for the first write and applied the second.

**Cause.** The repeated read made the sidecar resolve the unknown write, which fenced it. `FENCED` did not stop the commands after it, although its remedy is to send the write again.

**Fix.** `FENCED` refuses the rest of the pipeline as a refusal does. The packages do not send the earlier calls again, so their second run applies both writes.

**Test.** `resp.TestWriteCannotOvertakeFencedWrite`.

**Cost.** Commands that are pipelined after a fenced write must be sent again.
