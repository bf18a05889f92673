# A SCAN cursor at a shard boundary failed on another sidecar

**Found by** the model-run test of the Redis protocol.

**How it showed.** 14 of 20 scans that alternated between two sidecars ended with `ERR invalid cursor`.

**Cause.** The first hash of a shard can need all 64 bits, and a cursor holds 52, so the position went into the issuing process's table.

**Fix.** `encodeKeyCursor` rounds a position between partitions down to 52 bits, since `SCAN` may repeat keys. It uses the table only if that would not advance the scan.

**Test.** `TestCursorAtShardBoundaryIsValidOnAnotherSidecar`.

**Cost.** One more, nearly always empty, page after such a cursor.
