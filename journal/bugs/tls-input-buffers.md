# The input buffers of TLS were outside the pools

**Found by** the model-run test of the clients.

**How it showed.** One token opened 4,080 connections to the binary port, each with 4 long polls and most of a frame in records of 16 KiB. The gateway peaked at 331 to 350 MiB, and at 194 MiB without the polls and with the SDK's records of 4 KiB.

**Cause.** Package tls keeps a buffer for a connection's largest record, and doubles it when a read has included the start of the next. In a heap profile those buffers had 165 MiB, or 40 KiB each. It also keeps the
buffer of the handshake, and a server name of any length. The HTTP, Redis and admin ports had the same buffers.

**Fix** (`transport/tls_input.go`). Package tls has no API for these buffers, so an accepted connection reached them by reflection, between its reads. It now [protects its own records](../tls-records.md), with the same rules:
- On the binary port, a session decrypts in a pooled buffer and then keeps only the bytes of an incomplete record. Above 4 KiB those are charged to the tenant's requests, or else to a reserve of 8 MiB. Past both, the connection closes,
  because a record cannot be discarded. The SDK's records are never charged.
- The other ports read with blocking calls. Before each, the buffer is sized for the next record, so an idle connection keeps about 4 KiB at most, and a stalled one a single record.
- A server name above 255 bytes closes the connection.

The same input peaks at 171 MiB, in one run on four shared cores.

**Options that were dropped,** by reasoning.
- Passing one record at a time would leave 18 KiB, but records of rising sizes still give 32 KiB.
- Charging the buffers without freeing them lets 500 idle connections hold half of the pool.
- Decrypting outside package tls needs the traffic keys, key updates and cryptographic code of our own.

**Tests.** `TestBinaryConnectionKeepsOnlyItsIncompleteRecord`, `TestStreamKeepsAtMostOneRecord`, `TestIncompleteRecordsAreChargedAndBounded`, `TestLongServerNameClosesTheConnection`.

**Cost of the first fix.** The servers depend on three private fields of `tls.Conn`. A build constraint limits that to Go 1.26. With a later release the servers leave the buffers alone, so the bug returns, and the first three tests fail and say what to verify.
