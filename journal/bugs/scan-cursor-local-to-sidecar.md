# `SCAN` returned a cursor that no other sidecar accepted

**Found by** the model-run test of key listings. It was a regression of [one page per batch](listings-delay-writes.md) and [the deadline of a call](scan-outlasts-timeout.md).

**How it showed.** 16 clients scanned 30,000 expiring strings and alternated between two sidecars. 111 of 1,256 calls got `ERR invalid cursor`.

**Cause.** A call could reach its deadline with only pages that a busy shard had returned unread. A position that did not round down to a later cursor went into the sidecar's own table.
So did a shard's first hash, if the call had started from its rounded cursor and one round trip was slow.

**Fix** (`resp/scan.go`). A position that has not advanced keeps its cursor. The start of the namespace is 2^52 in a reply, since 0 ends a scan. A call whose progress would be lost by rounding reads on until it is not.
If such a page does not advance, the call returns its start and no keys. Only positions inside a partition use the table.

**Test.** `TestLateScanReturnsCursorThatAnotherSidecarAccepts`.

**Cost.** One round trip after the deadline at a shard boundary; not measured. During a rolling upgrade, an older sidecar rejects the cursor 2^52, and the client must start from 0, which is the same position.
