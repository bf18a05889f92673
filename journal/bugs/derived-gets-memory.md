# Gets that read back a batch's own put took a gateway to 2 GiB

- **Found by** the model-run test of the SDK and the HTTP API: 64 clients sent batches of over 16 stages, with a put of 256 KiB and 120 gets of it.
- **Cause:** each derived get cloned the put's value, up to 32 MiB per batch, and no pool covered the clones.
- **Fix:** on a gateway and in a sidecar, a derived get aliases the put's value, and the HTTP response is charged for that value once.
  The SDK still copies, because its caller may modify a result. The same input peaks at 102 MiB.
- **Tests:** `gateway.TestDerivedGetsShareTheValueOfTheirPut`, `httpapi.TestSharedValueIsChargedOnce`.
- **Cost:** none.
