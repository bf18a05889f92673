# One host's TLS handshakes locked out or delayed every other host

**Found by** the model-run test of the clients, and reproduced with real processes. **Fixed for other hosts, and open for clients at the same address.**

**How it showed.** One address kept 5,000, 2,500 and 500 connections on a gateway's three ports. Each sent a complete ClientHello, and was opened again when it was closed. All 20 `kvgate put`s from
another address failed. With 1,500 connections that sent their token 1.2 s after the handshake, the slowest put took 0.9 and 1.3 s in two runs.

**Cause.** The kernel's accept queue and the queue for handshake slots did not know the source. A full port admitted about 200 connections a second, because up to 512 handshakes per port were runnable and the
garbage collector, at its soft limit, took 60% of the gateway's two threads. A wait behind 900 others then outlasted the dial timeout.

**Fix** (`transport/fair_listener.go`, `handshake_slots.go`), on every TLS port.
- Up to 1,024 connections move from the kernel's queue to one queue per address, and these take turns. Once a connection has waited in the kernel for 0.67 s, the overflow of the longest queue is closed.
- An address with at most 32 handshakes skips the queue for slots, to a reserve of 64.
- While over an eighth of the handshakes fail, the others are computed one at a time.

No put of 20 then failed, and the median was 1.9 s. Beside the delayed tokens the slowest took 0.1 and 0.3 s. The gateway had two threads, on four cores that it shared with the flood.

**Failed attempts.**
- Closing the overflow whenever the queue had been in use for 1 s made the flood reconnect 7,000 times a second. Puts from the flood's own address, which had passed beside a flood of the binary port alone, then failed in 4 of 30.
- With 8 handshakes at a time, 10 of 20 puts failed; with 2, none, at a median of 3.4 s. With 8 at a time and 128 slots instead of 512, 1 failed.
- A reserve for up to 8 handshakes per address was too small for 10 commands that started together.

**What remains.** A client at the flood's address, as behind one proxy, cannot be told from it before the key exchange. It waits up to 2 s for a slot, and the flood of all three ports failed all its puts. A flood of
14,000 connections took the two threads even to close its overflow, and 14 of 20 puts from another address failed. Both need a rate limit in front of the port.

**Tests.** `TestAcceptQueueServesHostsInTurn`, `TestSlowHandshakesDelayNoOtherHost`, `TestFloodOfHandshakesLeavesTheRunQueueShort`, `TestAcceptDelayCountsFromTheConnect`, and `TestExpectedFailureSlowHandshakesDelayTheirOwnHost`.

**Cost.** One more goroutine switch per accepted TLS connection, not measured, and up to a 64th of the file descriptors per port. An address whose connections wait for over 0.67 s at a full port has some closed, where all would have waited.
