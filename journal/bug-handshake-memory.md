# Unfinished TLS handshakes exhausted a node's memory

**Found by** the model-run test of the guards. 4,000 connections with most of a ClientHello of 64 KiB took a gateway to 784 MiB, and 7,000 took a sidecar to 1.3 GiB.

**Cause.** Package tls buffers a handshake message of up to 256 KiB, also after the handshake, and only the port's cap on connections bounded their number.

**Fix** (`transport/handshake_limiter.go`, on every TLS port). A connection closes after 24 KiB of ciphertext that yields no plaintext. From its first bytes until it has authenticated,
it needs one of 512 slots. Up to 4,096 others wait, newest first, and take the slot of one that is older than 0.5 s.

**Options that were dropped,** by reasoning. The limit on bytes alone leaves about 100 KiB for each of a storage node's 16,384 connections. A lower cap in the accept loop queues
real clients behind hostile ones in the kernel, and with a short grace period a burst of real clients evicts its own handshakes.

**Tests.** `TestLongHandshakeMessageClosesTheConnection`, `TestUnfinishedHandshakesAreBoundedAndLockNobodyOut`.

**Cost.** With over 512 unauthenticated connections, a new one waits up to 0.5 s, and one that takes longer than that to authenticate is closed. The time was not measured.
