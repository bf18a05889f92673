# An unknown outcome with an ID from the future blocked its connection for hours

**Found by** the model-run test of the client packages.

**Symptom.** After one timed-out `KVGATE.ONCE` with a UUIDv7 that was 8 hours ahead, every command of the connection got `UNAVAILABLE`.

**Cause.** The sidecar must resolve the write first, and storage rejects such an ID in a resolve too.

**Fix.** That rejection ends the wait if the ID stays invalid for longer than the longest timeout of a request, by the shard's time. No copy of the write can then apply.

**Test.** `resp.TestUnknownWriteWithIDFromFutureDoesNotBlockConnection`.

**Cost.** An ID within 60 s of becoming valid still blocks its connection for that time.
