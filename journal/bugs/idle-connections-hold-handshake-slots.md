# Connections kept their handshake slots after the handshake

**Found by** the model-run test of the security fixes, in the fix of [handshake-memory.md](handshake-memory.md).

**How it showed.** Of a pool of 300 HTTPS connections that were opened before their first request, 44 were closed. A tenant that sent each first request 1.5 s after
its handshake made 36% of another's connections time out. On an admin port, 33 keep-alive connections evicted each other.

**Cause.** A slot was freed only by authentication, which needs a request. The admin port never reported one.

**Fix.** A `TLSStream` frees its slot among the 256 at the end of the handshake. Its later authentication or close still sets the grace period. Past 4 KiB it needs one of the 32 large
slots until it authenticates, which bounds its buffers. The admin port frees both at the first request, since probes have no credential and it has only 256 connections.

**Tests.** `TestUnusedConnectionsHoldNoHandshakeSlot`, `TestAdminKeepAliveConnectionsHoldNoHandshakeSlot`.

**Cost.** Only the port's cap bounds the established connections that have sent under 4 KiB without a credential. About 8,700, each with an unfinished record, took a sidecar to 446 MiB.

**Not fixed,** by reading. A tenant that delays the handshake itself, or its first request after 4 KiB, and then authenticates, holds each slot for up to 2 s. A grace period that falls with the
length of the queue would also evict a burst of real clients on busy cores.
