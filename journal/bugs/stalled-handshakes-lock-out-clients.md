# Stalled handshakes locked clients out of a full TLS port

**Found by** the model-run test of the clients, in the fix of [handshake-memory.md](handshake-memory.md).

**How it showed.** 2,500 connections sent one byte each, and were opened again when the gateway closed them. 47 of 60 puts on new HTTPS connections failed, and 38 of 60 on the binary port.

**Cause.** Handshake slots turned over 1,024 times a second, newest first, while the port's cap evicted queued connections 4,000 times a second. Each came back and overtook the real clients.
The queue's timeout and its own cap renewed connections in the same way.

**Fix** (`transport/handshake_slots.go`, `connlimit`). Nothing removes a connection from the queue but a slot, and the port's grace period starts again when the connection has got one. A full port therefore admits one connection per slot that
ends. The short grace period of both pools follows the port's rule of 4,000 a second: 128 ms for 512 slots, and 16 ms for 64 large ones. It starts when the server first waits for the peer, so busy cores do not spend it.

**The first attempt** evicted at that rate whatever the load. With complete ClientHellos, the renewed handshakes filled the run queue and over half of the real clients missed their 128 ms. Early evictions therefore
pause while 8 slots are changing hands or wait for a CPU. No put of 60 then failed on either port.

**What remains.** Complete ClientHellos on all three ports at once, on four cores shared with their senders, saturate the CPU. HTTPS puts then took 2.3 s at the median and none failed. With 5,000 on the binary port, 900 above its cap,
all 60 `kvgate put`s failed, as they do with bddeed1; by reading, they wait in the kernel's queue for longer than the dial timeout. Such a sender cannot be told from a client before the key exchange, so that needs a rate limit in front of the port.
A tenant that delays its handshakes and then authenticates keeps the long grace period, so by reading a new connection can wait 2 s for a slot. [A later fix](handshakes-of-one-host.md) spares other hosts in the second case.

**Options that were dropped,** by reasoning. A slot only for a complete ClientHello stops just this input. Faster slots alone still leave about half of the arrivals unserved.

**Tests.** `TestRenewedStalledHandshakesAtFullPortLockNobodyOut`, `TestHandshakesAreNotEvictedFasterThanTheyAreServed`.

**Cost.** Twice the slots. During a flood, a client that needs over 128 ms to answer the server's first flight can be evicted, where the limit was 250 ms.
