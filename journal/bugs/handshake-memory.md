# Unfinished TLS handshakes exhausted a node's memory

**Found by** the model-run test of the guards. 4,000 connections with most of a ClientHello of 64 KiB took a gateway to 784 MiB, and 7,000 took a sidecar to 1.3 GiB.

**Cause.** Package tls buffers a handshake message of up to 256 KiB, also after the handshake, and only the port's cap on connections bounded their number.

**Fix** (`transport/handshake_limiter.go`, on every TLS port). A connection closes after 24 KiB of ciphertext that yields no plaintext. During its handshake
it needs one of 256 slots, and past 4 KiB one of 32 until it has authenticated. Up to 4,096 others wait, newest first. They evict one that is older than 2 s, or 0.25 s while most slots end without authentication.

**The first attempt** had 512 slots, a fixed 0.5 s, and reused a slot before its connection had closed. It evicted 21 of a burst of 1,500 real clients on busy cores. ClientHellos with 10,000 ALPN
names, on all ports at once, took a gateway to 411 MiB. With the fix, two such bursts lost no client, and four kinds of flood on 6,250 connections peaked at 130 to 235 MiB. 11,000 took a sidecar to 422 MiB.

**Options that were dropped,** by reasoning. The limit on bytes alone leaves about 100 KiB for each of a storage node's 16,384 connections. A lower cap in the accept loop queues
real clients behind hostile ones in the kernel, and with a short grace period a burst of real clients evicts its own handshakes.

**Tests.** `TestLongHandshakeMessageClosesTheConnection`, `TestUnfinishedHandshakesAreBoundedAndLockNobodyOut`, `TestBurstOfSlowClientsEvictsNone`.

**Cost.** A flood whose connections are renewed after each eviction costs about 1,000 handshakes a second per port. On four shared cores, a new client's put took up to 0.33 s during
one on the binary port, and up to 4.75 s during one on all three ports.
