# Thousands of waiting viewers

## Problem

A waiting read of the [change feed](change-feed.md) had a goroutine on the gateway, and over HTTP also one of the port's 2,048 connections. So a gateway held about 800 HTTP viewers of one tenant.
When 10,000 viewers arrived at once, their reads took all the CPU time that they could get, and the action p99 was 150 to 210 ms in the first second.

## Design

- **A read is a chain of callbacks.** It has a goroutine only while it resolves its cursor or reads a page. A change of the routes wakes only the reads whose partition has moved.
- **An HTTP request for changes is suspended.** Its connection gives up its goroutine, its read buffer and its slot of the port, and takes a slot again to answer. If none is free, the response ends the connection and its
  memory is charged to the tenant; a refusal instead failed 4,001 of 4,285 viewers of one write in a model-run test. Headers beyond 1 KiB and pipelined input are charged to the tenant.
- **Pages take turns** in a [fair queue](fair-queue.md), one in the time that a request waits for the CPU. A read that was woken by a write goes first.
- **A long wait ends up to a third early.** At 5%, viewers that had arrived together read together 10 s later, and a write that came while its viewer was queued was late.

The live heap per HTTP viewer, with 4,000 of them, was 5.5 KiB, and 11 KiB with TLS. So a gateway holds 12,800, or half as many with TLS, in about 70 MiB. The limit for all protocols doubled to 16,384.

In virtual time, a write that wakes 1,500 viewers leaves another tenant's p99 at 10.7 ms, and raises it to 39 ms without the turns (`TestViewersThatWakeTogetherSpareOtherCalls`).

## What went wrong on the way

Refusing a page whose turn was over 1.2 s away caused a cycle of refusals and reconnections, which took half of the gateway's CPU time. A read now queues for as long as its own wait allows, and a first read is suspended
too. On four saturated cores, 10,000 viewers of one gateway took 24 s to start either way.

## Measurements

On four cores that also held the load generator, one run each of `feed-viewers`, the action p99 of the four seconds in which the viewers arrived went from 225, 159, 216 and 168 ms to 186, 58, 46 and 26 ms.

On 32 vCPUs with 3 s of steal time in all, one run of 12 s each, with 10,000 viewers. These runs had the spread of 5%, no precedence for woken reads, and the full limit with TLS.
The viewers run in the generator's process, and the last two runs were invalid because it fell behind in the first second.

| Viewers | Gateways | Start, s | Delay p50, p99, ms | Action p99 before, in the first second, and later, ms | Peak RSS, MiB |
| --- | --- | --- | --- | --- | --- |
| SDK | 4 | 0.5 | 1.0, 56 | 21; 50; 18 to 31 | 134 |
| HTTP | 4 | 1.8 | 1.1, 256 | 21; 182; 20 to 68 | 153 |
| HTTP | 1 | 4.0 | 2.8, 1,982 | 24; 664; 28 to 49 | 184 |
| HTTPS | 1 | 24 | 2.7, 7,700 | 31; 807; 39 to 75 | 194 |

The final build, in the same order of columns. The first three runs had 52 s of steal time in all, and the last two 4 s. The third and the last were invalid, as above.

| Viewers | Gateways | Start, s | Delay p50, p99, ms | Action p99 before, in the first second, and later, ms | Peak RSS, MiB |
| --- | --- | --- | --- | --- | --- |
| SDK | 4 | 2.2 | 1.2, 4.5 | 32; 87; 23 to 56 | 134 |
| HTTP | 4 | 2.7 | 1.1, 4.0 | 24; 196; 22 to 54 | 152 |
| HTTP | 1 | 4.5 | 8.5, 2,023 | 32; 676; 31 to 118 | 187 |
| SDK | 4 | 2.0 | 1.0, 2.5 | 21; 61; 21 to 36 | 142 |
| HTTP | 4 | 1.4 | 1.1, 4.5 | 22; 614; 20 to 55 | 151 |

The p99 of 2 s on one gateway was not traced. The effect of the first second was not separated from the generator's own 10,000 dials.
