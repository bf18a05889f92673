# A truncated table made every start fail

**Found by** the model-run test of replication.

**Symptom.** A node with a table of the wrong size, or without Pebble's format marker, exited at every start and never rejoined.

**Cause.** Pebble marks neither error as corruption, so the node did not quarantine its data.

**Fix.** Both count as corruption. A table that is truncated under a running node stops it, and the next start quarantines.

**Rejected.** Counting every error without an `errno` as corruption. A newer format or a stray file in the directory gives such an error on an intact store, and on all nodes at once.

**Tests.** `engine.TestOpenTellsDamageFromOtherErrors`, which also pins the text of Pebble's untyped error, and `TestTruncatedTableQuarantinesAndRebuildsNode`. **Cost.** None.
