# Keeping a gateway under 256 MiB

## Problem

Admission bounded the bytes of admitted requests, and the HTTP API bounded its bodies. Nothing bounded what lay before
and after them: partial requests, results collected from storage, unwritten responses (512 MiB per connection), and the
connections themselves. `TestGatewayMemory` overloads one real gateway process and reads its peak RSS from the kernel:

    go test ./test/integration -run GatewayMemory -v -overload-duration 3s

## Design

This was the first design. [The ledger](limits.md) has replaced its budgets, and addresses "What remains" below.

Two budgets (`internal/membudget`), for requests and for responses, are shared by both servers, the executions and the
storage channels. A transfer that does not fit is refused or discarded; nothing waits for memory, because a wait would
stop the multiplexed connection that also carries small frames. Connections are bounded by count.

- One pool let large transfers starve small ones, so charges up to 256 KiB have a reserve.
- A large transfer passes when it is the only one. Otherwise the largest valid batch could never succeed.
- Slow peers are evicted only while the budget refuses someone else. The refusal itself starts the sweep, so an idle
  gateway has no timer.
- A discarded storage response is not requested again by the gateway. Its reads are refused, and its writes are unknown.

## Measurements

Peak RSS in MiB, single runs of 2 to 4 s on 12 cores of a busy machine.

| Overload | Before | Budgets | After steps 1 to 3 | After step 4 |
| --- | --- | --- | --- | --- |
| 32 HTTP clients, batches of 16 reads of 4 MiB | 828 | 231 | 193 | |
| 64 binary clients, 4 MiB writes | 462 | 238 | 193 | |
| 32 binary clients that do not read | 457 | 231 | 417 | 127 to 190 |
| 64 binary clients, batches of 10,000 | | 268 | 199 | |
| 6,666 HTTP connections | 209 | 230 | 142 | |
| 6,666 binary connections | | 217 | 146 | |
| All 11 kinds at once, over 13,000 connections | | 242 | 238 | 255 to 270; 211 to 232 after step 5 |

1. The Go soft limit went from 224 to 184 MiB. RSS runs about 15 MiB above it, and further while the collector lacks CPU.
2. A call costs about 400 bytes once decoded, against 14 on the wire, so long batches are charged per call.
3. Charging an upload as it arrived was a livelock: 32 concurrent 16 MiB batches all failed halfway, and none was served
   in 4 s. A claimed length is now reserved whole once 16 KiB have arrived (9 served in 3 s).
4. The 417 MiB was a surprise. A heap profile showed 44 MiB of storage responses alive after their replies: the runtime
   keeps a stopped timer for a while, the timer referred to the execution, and its results aliased the payload.
5. With everything at once, 25 to 50 MiB were operations that many connections decoded at the same time, only to be
   refused. Decoding is now reserved first. The request budget went from 32 to 24 MiB and the soft limit to 176 MiB.

## What remains

- The gateway learns a read's size only when the response arrives. A flood of large reads is bounded in memory, but
  storage still reads and sends what the gateway then discards, on the connection that other tenants use too.
- The budgets are not divided among tenants.
- A client that keeps reconnecting and not reading can keep other large reads on that gateway refused.
