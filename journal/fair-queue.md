# One fair queue for the work that shedding cannot control

This replaces the HTTP pauses, the pacer of large reads and the limiters of lookups and listings, which [limits.md](limits.md) describes.
[docs/limits.md](../docs/limits.md#work-that-takes-turns) has the behaviour.

## Problem

One tenant's 9,000 HTTP callers took the other tenants' success to 3 to 12%. With 1,200 callers a refusal took 987 ms at p99, and a batch of large reads was
refused after 557 ms. A pause lasted at most 1 s, so *N* connections caused *N* refusals a second whatever the CPU had left, and it held clients that did no harm.

## The limit

A refusal needs one read and one write of a socket. A loopback round trip costs 19 µs of CPU on one core and 78 µs across cores, so the server's half is 10 to 40 µs. In a profile
of refusals the write took a quarter of net/http's time, the read an eighth, and parsing with the response's headers a quarter. A parser of our own could save at most
that quarter, and two parsers that disagree on where a request ends are a vulnerability, so it was not built.

A closed loop of *N* callers waits *N* over the rate of refusals. At 40 µs, a CPU that does nothing else refuses 25,000 a second, or 1,250 callers within 50 ms. A third of a CPU, which is what other tenants can
spare, covers about 400. `overload-http-flood` makes six attempts of 14,000 actions a second, which would take 3.4 CPUs of the gateways' 2. So beyond that limit only one
choice remains: who waits.

## Design

- **Shedding decides what is served, and the queue delays only the rest.** An admitted HTTP request never waits in it. The SDK's small calls never reach it.
- **A refusal waits before it is written.** HTTP/1 has one request at a time, so this decides which connection is read next, and the tenant is known by then. Nothing depends on telling a retry from another call,
  or a proxy from a client.
- **The rate is a window.** 50 µs of overhead pass in the time that a request waits for the CPU. That needs no target and no memory of the usual delay, and it works when several gateways share a CPU.
  A queue that used all idle time would not: the kernel gives each runnable gateway an equal share, whatever that share is used for.
- **The cost is paid afterwards.** A tenant without debt starts at once, so a read of 4 MiB delays no other tenant's turn, and a tenant that is seen once a second has no queue.
- **Served requests pay for refusals,** ten each. A general burst holds the CPU's wait at many milliseconds, where the window alone allows 150 refusals a second.
- **Actions in progress go first,** and the prediction for a new action is divided by the share of turns that new actions have lately got. The order alone starved the new ones until their deadline.

The controller does not see the queue's waits. A wait of a second would take its integral to the level that refuses running actions, although that wait delays nobody else.

## What went wrong on the way

| Attempt | Result | Change |
| --- | --- | --- |
| Actions in progress first, with the old prediction | 413 of 1,003 served scans belonged to failed actions, and the refusal p99 was 1.6 s | The prediction above: 27 of 727, and under 100 ms |
| A request waits for the values of over 16 KiB in its connection's previous response | Beside 500 readers of 100 KiB, the quiet p99 fell from 27 to 12.6 ms (10.5 alone, in virtual time). By arithmetic it limits a steady tenant to 12 MB/s on a busy gateway, the fault of [an earlier window](bugs/flood-delays-other-tenants.md) | Removed |
| Those bytes only add to the debt | 12.5 ms, but the served reads took the whole rate, and each refusal waited for its timeout | Removed. The controller charges the bytes |
| The controller's old target beside steady flows | 27 ms in that test, because the gateway's queue and its links may each add 1.5 ms per stage | Half the tolerance: 20 ms, and 11.5 instead of 17 ms beside small gets |
| A third of the tolerance | 17 ms, but 2,000 quiet tenants in the package's model got 3.55 times their p99 | Half |
| The lower target for detection too, or detection from a queue of 4 requests instead of 16 | A load that grows within the capacity had 17 to 31% of its actions refused | Detection is unchanged |
| A refund that cannot be saved | By reasoning, a tenant that a gateway serves once a second would wait that long for its refusals in a general burst | It saves up to the burst |
| Charge each new connection to its tenant | By reasoning, a pool opens a connection for each waiting refusal, which would lengthen the wait without end | Only a connection that ends with its refusal is charged |
| Predict a listing's wait, then join the queue | 539 of 1,000 concurrent pages passed the prediction before any had joined | One critical section |
