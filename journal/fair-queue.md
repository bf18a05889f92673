# One fair queue for the work that shedding cannot control

This replaces the HTTP pauses, the pacer of large reads and the limiters of lookups and listings, which [limits.md](limits.md) describes.
[docs/limits.md](../docs/limits.md#work-that-takes-turns) has the behaviour. [http-overhead.md](http-overhead.md) later changed the rules for connections and proxies.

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
- **Actions in progress go first,** and the prediction for a new action is multiplied by the recent peak of the turns per action. The order alone starved the new ones until their deadline.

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
| The turns per action as a plain average over 16 turns, or over 64 | With 16, a few new actions in a row let a cohort in that timed out together, and up to 38% of the scans were wasted. With 64, 5 of 24 runs refused late | The peak of the average over 16: no waste in 24 runs |
| Predict at the present rate | A moment without delay accepted seconds of reads, which then started out of turn together. The others' p99 beside gets of 1 MB was 3.4 and 4.3 times, against the pacer's 1.5 | Predict at the lowest recent rate |
| An allowance that follows the number of debtors | Another tenant's new connection stopped the refusals, which then left in a lump | It is fixed when the debt begins |
| Take the delay from HTTP requests alone | A request that has waited to be accepted shows almost none, so the rate rose when it had to fall | The larger of that and the gateway's queue delay |
| An average of the delay that changes only with requests | A model-run test found that an idle gateway accepted 125 silent connections a second after any stall | It fades without samples |
| Predict a listing's wait, then join the queue | 539 of 1,000 concurrent pages passed the prediction before any had joined | One critical section |

## Measurements

Each row is one run on an otherwise idle machine with 32 vCPUs, at a given capacity and without the recovery period. The other tenants' success was 100% in every row.
The first build had neither the stricter target nor saved refunds. Both builds preceded the changes to the prediction, the allowance and the delay. The defaults were then a window of 50 µs, a burst of 2 ms and 50 µs for a connection. Steal time is the peak, in CPUs.

| Scenario and capacity | Variant | Others' p99 ratio | Refusal p99, ms | Steal |
| --- | --- | --- | --- | --- |
| `overload-http-flood`, 533 | First build | 2.88 | 1,991 | 0.7 |
| | Window 25 | 2.13 | 1,950 | 0.1 |
| | Connection 100 | 1.90 | 1,942 | 0 |
| | Second build; window 25; that and connection 25 | 3.75; 2.27; 4.19 | 2,007 | 0 |
| `overload-http-refusals`, 533 | First build; window 25 | 2.78; 2.01 | 479; 660 | 0 |
| | Second build | 2.22 | 301 | 0 |
| | Window 100, connection 25 | 2.64 | 90 | 0 |
| | **Burst 8 ms** | 1.19 | 6.7 | 0 |
| `overload-ignored-hints`, 1,900 | First build; window 25; two refusals per served request | 2.64; 1.19; 1.24 | 165; 209; 125 | 4.5; 3.7; 0 |
| | Second build; two refusals, and no refund of open connections | 1.18; 1.50 | 122; 112 | 0.2; 0.1 |
| `overload-http-tenant`, 1,900 | First build; window 25 | 1.34; 1.46 | 7.8; 113 | 0.2; 0 |
| | Second build | 1.32 | 24 | 0 |
| `overload-large-reads`, 533 | First build | About 1.2 | None refused | 0 |

- **The onset decides a p99 over 15 s.** The controller admits the flood's first 30 to 50 ms, the CPU's wait rises, and the window nearly closes. Each waiting refusal then makes a pool open a connection. A burst that
  covers those refusals avoids the connections, which cost more. The burst is now 16 ms, because a tenant gets half while new connections are in debt too.
  The price is the start of a closed loop: in virtual time, the quiet p99 of that second is 77 ms instead of the 45 ms at a burst of 2 ms.
- **In the flood, 92% of its own actions time out,** and each timeout costs a close and an accept, about 200 µs in all. That is 4,500 a second whatever the refusals do, so each refusal that gets no turn now slows
  the accepts. At half the scale on six cores, the others' p99 ratio went from 2.3 to 1.6 (1.7 at a cost of 400 µs). Other tenants' new HTTP connections then wait in the same kernel queue. Turns per remote host would spare
  them where the flood has its own hosts; that was not built.
- **`overload-ignored-hints` has 2,000 callers and gets 33,000 refusals a second,** so 60 ms is its mean and 50 ms is out of reach.
- **The stricter target trades goodput for latency.** With one SDK tenant bursting, the others' p99 ratio went from 2.47 to 1.15, and the goodput from 0.94 to 0.82. Both targets at once need priorities in the storage node's own queues.
- **Gets of 1 MB at 4,000 a second** were refused in 138 ms at p99, against 153 ms before. On six busy cores the final prediction gave 13 and 16 ms, against 1,737 ms.
- **`burst-http-retries`** still broke 20% of its actions, in an invalid run of the first build. [No gateway can tell](bugs/http-retries-break-actions.md) which requests belong together.
- **Five times the capacity in single batches of ten gets,** on two gateway CPUs, had a goodput of 0.53 instead of 0.18, and 42% timeouts with either build. Both runs were invalid.

The sidecar's Redis port has one tenant, and keeps [its own shedding](sidecar-overload.md). TLS handshakes on the binary port keep their slots.

The final build ran only at half the scale, on six cores of a busy machine, once each. All of the other tenants' actions succeeded.

| Scenario | Others' p99 ratio | Refusal p99, ms | Steal |
| --- | --- | --- | --- |
| `overload-http-flood` | 1.86 | 2,654 | 0.1 |
| `overload-http-refusals` | 3.49 | 92 | 3.5 |
| `overload-ignored-hints`, at a sixth of the scale | 1.97 | 492 | 10.1 |

## Bounds that changed

- Behind a shared proxy with four connections, another tenant's call may take 25 ms instead of 5. It queues in the proxy behind 16 refusals, which now take turns. The exemption that gave 5 ms could be claimed by any flood with one header.
- Overdue large reads may add 1.2 s of debt, or 38 MiB at the lowest rate, instead of 8 MiB. That is what one queue accepts, and a new action's read can now be overtaken until it is overdue.
- Beside a second tenant in debt, a tenant regains lookups at half of the rate, and does so at once. The bucket returned none for 0.4 s.

Lookups have since returned to the bucket, and the bound on overdue reads [could not be restored](bugs/relaxed-tests.md#two-bounds-that-the-fair-queue-loosened).

## Size

The code outside tests grew by about 90 lines, which misses the aim of less code. The named constants of this area went from 24 to 19.

## The exact rules

[The manual](../docs/limits.md#work-that-takes-turns) says what a client sees. These are the rules of v0.5.0.

Work adds its cost to its tenant's
debt, the server repays all debts in equal parts, and a tenant waits only for its own. Within a tenant, actions in progress go first.

| Work | Queue on | Total rate | Beyond the tenant's share |
| --- | --- | --- | --- |
| HTTP refusals | Gateways and sidecars | 50 µs of CPU time in the time that one request waits for the CPU | It waits |
| New HTTP connections; TLS handshakes, by remote IP address | Each port | At most half of the CPU time, and on an HTTP port 200 µs of it in the time that one request waits | It waits |
| Results over 256 KiB | Gateways and storage nodes | 32 KiB in the time that a small request waits for the CPU, and at least 32 MiB/s | The read waits, or is refused at once |
| Pages of the [change feed](../docs/change-feed.md#limits) | Gateways | One page in the time that one request waits for the CPU | The read waits, or is refused at once |
| [Lookups](../docs/guarantees.md) without a partition key, which ask every shard | Gateways | 50 a second, from a leaky bucket of 200. A tenant may hold as much of it as is free | The lookup is refused |
| Pages of key listings, by namespace | Storage nodes | One page at a time per two request workers | The page waits, or is refused at once |

The first four rates follow the delay of other requests, so that work runs at full speed while it delays none.

### HTTP clients that ignore retry hints

A refusal costs a gateway about 30 µs, so a client that retries at once could take all of its CPU. A refusal therefore waits for its tenant's
turn before it is sent, and the client cannot use that connection meanwhile. Each served request with a small response pays for ten refusals,
and a tenant can save about 500 of those.

- A gateway sends about 1,700 refusals a second if requests wait 1 ms for the CPU, and ten times as many at 0.1 ms. Up to that rate they are immediate.
- Beyond it, only that tenant's refusals become slow: *N* callers wait *N* divided by the rate. A refusal waits at most for the request's timeout, or for 1.2 s if that is longer.
- A request that is admitted never waits in this queue.
- On a connection that has carried several tenants, such as a proxy's, refusals pass at four times that rate. Beyond it, the proxy has to limit its own clients.

### New connections

A new connection has no tenant yet, so a gateway accepts it promptly and charges the tenant afterwards. If requests wait 1 ms for the CPU, it accepts about
3,300 HTTP connections a second, and ten more for each that it serves. Beyond that rate, the connections of every tenant wait in the kernel's queue.
That wait counts toward the request's timeout, and meanwhile the gateway suspends the caps on the age and the requests of open connections.

A TLS handshake costs as much as eight connections. Remote addresses take turns, and each address's newest handshake goes first, so the backlog of a burst
delays nobody after it. Once 64 handshakes of an address wait, its further connections stay in a queue of their own, where they hold only a file descriptor. If the port's
[share of the descriptors](../docs/deployment.md#connections-and-open-files) is used up, the oldest of them is closed. A connection whose handshake has had no turn for 5 s is closed. A pool that opens connections faster than that loses its own
requests, so give it enough idle connections or a bound on their number.

### Large reads

A large get that finds its tenant in debt takes a [second round trip](limits.md#the-exact-rules), and waits for its turn without holding memory.
Scans and Redis replies take turns once their tenant has had a response that did not fit or came too early.

The gateway refuses a request's large reads at once, as `overloaded`, if their predicted wait on it and on the storage node exceeds 1.2 s, or 3/5 of the
remaining timeout. The prediction for a new action includes the later reads of the actions ahead of it. Large reads of the same rows in one batch wait one after
the other, so each adds that wait again. The retry hint is twice the prediction, so the SDK retries only within a long timeout.
An accepted read starts out of turn after 3/4 of its remaining timeout, or is refused if its tenant's debt already takes 1.2 s to repay.
