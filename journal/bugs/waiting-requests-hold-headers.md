# Waiting HTTP requests held their headers outside every pool

**Found by** the model-run test of the guards.

**How it showed.** 2,000 HTTPS requests with 195 headers each and no body yet, beside 4,000 unfinished handshakes, took a gateway to 290 MiB.

**Cause.** The parsed headers took 57 MiB and lived as long as the request. The headers of a connection's later request were as free while they arrived.

**Fix** (`httpapi`). A request drops its headers once they are parsed. From a connection's second request on, arriving headers are charged to its latest tenant beyond 8 KiB, and get 429 past its share.
The handshake slots bound those of a first request. The same input peaked at 235 to 238 MiB in three runs.

**Tests.** `TestWaitingRequestHoldsNoHeaders`, `TestIncompleteHeadersAreChargedToTheirTenant`.

**Cost.** Not measured. The [input buffers of TLS](tls-input-buffers.md) are still outside the pools.
