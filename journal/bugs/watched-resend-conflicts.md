# The resend of a watched transaction got IDCONFLICT

**Found by** the model-run test of the Redis protocol.

**How it showed.** A library resent `MULTI` to `KVGATE.ONCE id EXEC` on a new connection, without the `WATCH`. `IDCONFLICT` told it that the applied
transaction was not applied.

**Cause.** A watched transaction is recorded under the digest of its commands, and another under that of its program.

**Fix.** Under entry version 4, a transaction whose digest differs from its record's is also compared in its other form. Changing what the sidecar
sends would have had the same bug for a resend across an upgrade of sidecars.

**Test.** `TestTransactionIsTheSameRequestWithAndWithoutWatch`.

**Cost.** None, unless the digests differ.
