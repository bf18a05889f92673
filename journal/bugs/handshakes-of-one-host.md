# One host's TLS handshakes lock out or delay other hosts

**Found by** the model-run test of the clients, and reproduced with real processes. **Fixed for other hosts. Clients at the same address can still wait.**

**How it showed.** One address kept 5,000, 2,500 and 500 connections on a gateway's three ports. Each sent a complete ClientHello, and was opened again when it was closed. All 20 `kvgate put`s from
another address failed. With 1,500 connections that sent their token 1.2 s after the handshake, the slowest put took 0.9 and 1.3 s in two runs.

**Cause.** The kernel's accept queue and the queue for handshake slots did not know the source. A full port admitted about 200 connections a second, because up to 512 handshakes per port were runnable and the
garbage collector, at its soft limit, took 60% of the gateway's two threads. A wait behind 900 others then outlasted the dial timeout.

**Fix** (`transport/handshake_slots.go`), on every TLS port. An address with at most 32 handshakes skips the queue for slots, to a reserve of 64. Beside the delayed tokens the slowest put then took 0.1 and 0.3 s;
those runs included the first failed attempt. The gateway had two threads, on four cores that it shared with the flood.

**Failed attempts.**
- One accept queue per address, whose overflow was closed once connections had waited 0.67 s in the kernel, and one handshake at a time while over an eighth failed. No put of 20 failed beside the flood, at a median
  of 1.9 s, but [it reset real clients](pause-resets-tls-connections.md). Beside 14,000 connections, 14 of 20 puts still failed.
- The same queues with 8 handshakes at a time failed 10 of 20 puts; with 2, none, at a median of 3.4 s. With 8 at a time and 128 slots instead of 512, 1 failed.
- Closing the overflow whenever the queue had been in use for 1 s made the flood reconnect 7,000 times a second. Puts from the flood's own address, which had passed beside a flood of the binary port alone, then failed in 4 of 30.
- A reserve for up to 8 handshakes per address was too small for 10 commands that started together.

- [Turns by host](../http-overhead.md) alone still failed all 20 puts. A connection got its turn only after it had left the kernel's queue, and the port held 6,600 goroutines, whose stacks took half of the CPU time to collect.
- A queue by host with a fixed length of 312, which passed its overflow on to the port, failed 7.

**Fix for the flood** (`transport/handshake_queue.go`). One goroutine empties the kernel's queue into a queue per host, where a connection holds only its descriptor. The port takes from the hosts in turn, and
skips a host while 64 of its connections wait for the server. The queue may use the descriptors of the port's share that the port does not. Beyond that it closes only connections of a host with such a backlog, so a
pause still resets nobody. No put of 20 failed in three runs, and in the two timed ones they took 0.06 to 0.9 s. The gateway peaked at 188 MiB, and still used 1.7 to 1.9 of its 2 CPUs for the flood's handshakes.

**What remains.** A client at the address of 512 slow handshakes waits up to 2 s for a slot. Nothing tells those from slow real clients, so a shorter grace period would reset these.

**Tests.** `TestSlowHandshakesDelayNoOtherHost`, `TestBacklogOfOneHostStaysOutsideThePortAndDelaysNoOtherHost`. Expected to fail: `TestExpectedFailureSlowHandshakesDelayTheirOwnHost`.

**Cost.** Up to 64 more handshakes per port, and a hand-off between goroutines for each TLS connection. Not measured.
