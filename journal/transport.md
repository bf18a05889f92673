# Transport

## Problem

One user action is about 300 storage calls and crosses two hops. The server budget is about 4 µs of CPU per call, and at
the target scale most frames carry few calls, so the fixed cost of a frame matters. A gateway has thousands of mostly idle
connections. Connections rotate all the time, and a rotation must never fail a write.

The initial design chose framed TCP over gRPC from a comparison in which the framed side decoded no message: 29–34 µs per
round trip at any batch size, against 74–179 µs for a gRPC stream and 167–315 µs for unary calls. That favored framing, so
the comparison was repeated with the real implementation.

## Conditions

`bench/transport` (last in commit beb1449a) runs the client and the server as two processes on loopback, both pinned to the same 8 cores of a
32-core AMD EPYC virtual machine, with Go 1.26.8 and default GC settings. The figure is the user plus system CPU time of
both processes per round trip. Every table has three alternating runs of 1 to 2 s per cell, and shows all of them.

Builds and tests were running on the machine, with a load average from 5 to 40, and nothing kept them off those cores.
Throughput and latency varied up to threefold and are not reported. CPU time varied by up to about 25% under saturation, so
smaller differences mean little unless they repeat.

## Framed TCP against gRPC

128 connections, each with one round trip in flight. A call is a get with 24 bytes of keys and a 100-byte value. All three
protocols use the same `wire.Request` and `wire.Response` and the same vtprotobuf code, and the client checks each
response. gRPC 1.85 has 128 stream workers and static 4 MiB windows.

| Calls per frame | Framed TCP, µs | gRPC stream, µs | gRPC unary, µs |
| --- | --- | --- | --- |
| 1 | 36.6, 37.5, 40.7 | 75.2, 63.4, 73.5 | 180.7, 146.4, 154.4 |
| 10 | 48.0, 56.5, 56.0 | 86.4, 103.2, 100.5 | 203.8, 189.9, 206.7 |
| 100 | 179.0, 176.4, 183.1 | 341.6, 302.5, 318.0 | 433.0, 403.7, 455.9 |

Framed TCP stays: a stream costs 1.8 to 2 times as much, and unary calls 2.4 to 4.1 times (ratios of medians). The stream
figure also omits the call multiplexing that a real client would add. gRPC's codec here allocates a buffer per message; a
pooling codec was not tried and could narrow the gap at 100 calls.

The wrong guess was that cost is per frame only. With decoding it is about 36 µs per frame plus 1.4 µs per call, for both
ends together. From about 25 calls per frame, building, encoding, decoding and collecting the messages costs more than
the frame, so that is where large batches have to get cheaper.

## Who writes to the socket

Framed TCP with one call per frame, in µs. Each row changes one thing from the first. None has the yield described below.

| Variant | 128 connections × 1 in flight | 8 connections × 32 in flight | 32 connections, 2,900 round trips/s in all |
| --- | --- | --- | --- |
| Inline write after 20 µs of idleness, else a goroutine | 35.2, 40.6, 37.1 | 22.2, 25.7, 26.4 | 235, 180, 266 |
| Always a writer goroutine | 44.5, 44.3, 43.7 | 24.2, 25.9, 24.8 | 312, 310, 324 |
| Always inline if no writer is active | 39.1, 40.0, 39.1 | 33.1, 34.3, 32.1 | 202, 220, 268 |
| `Syscall` in place of `RawSyscall` | 42.2, 41.0, 37.7 | 26.8, 23.6, 24.9 | 265, 320, 301 |
| No `SO_TIMESTAMPNS` | 38.8, 42.9, 34.0 | 26.5, 22.1, 24.6 | 163, 224, 234 |
| Plain `net.Conn`: no raw path at all | 47.1, 50.4, 43.4 | 24.1, 24.7, 24.9 | 213, 328, 342 |

- A non-blocking write on the sender's goroutine saves 16% under saturation with sparse connections, and 25% at low load.
- Writing inline every time costs about 30% more on busy connections, because a burst becomes one system call per frame.
  The 20 µs rule gets the better figure in both cases, and needs a clock reading but no timer.
- `RawSyscall` saves about 20% at low load. The likely cause is that an ordinary system call wakes the runtime's monitor
  thread. It is safe because the descriptor is non-blocking and a call copies at most 64 KiB.
- The cost of kernel timestamps is below the noise, so they stay on.
- At low load a round trip costs six times as much as under saturation, presumably in waking and parking threads. A
  saturated benchmark understates the cost of a mostly idle fleet.

### Yielding before the first write

With 32 calls in flight per connection, 24 µs was too close to the unbatched cost. A new goroutine takes its creator's
`runnext` slot, so the writer runs before the other senders of the burst and finds little to write. One `runtime.Gosched`
at its start lets them go first.

| Variant | 128 × 1 | 64 × 8 | 8 × 32 | 1 × 1 |
| --- | --- | --- | --- | --- |
| No yield | 37.7, 42.1, 41.1 | 27.9, 29.3, 28.8 | 24.3, 24.7, 22.8 | 164, 139, 134 |
| Yield (chosen) | 40.0, 42.9, 34.9 | 22.3, 23.4, 22.6 | 16.5, 17.2, 16.4 | 157, 141, 117 |
| Yield, with 100 µs in place of 20 µs | 41.6, 38.7, 39.6 | 22.5, 23.3, 21.6 | 15.4, 14.5, 15.1 | 166, 180, 202 |

The yield saves 22 to 32% on busy connections and costs nothing measurable elsewhere. The longer gap gains 8% more in one
case, but sends a lone sequential caller through the goroutine, which costs it 28%.

Servers also defer their writes while a reader handles one read, and take request payloads from pools. [cpu-cost.md](cpu-cost.md#the-third-round-the-request-path) has both.

## Memory

A connection has no writer goroutine and, on Linux, no read buffer while it is idle: the reader takes a pooled buffer
when the descriptor is readable, and the decoder copies each payload out. Both ends of an idle connection together hold
3.8 KB of heap, besides two goroutine stacks. The copy is the price of letting a handler own its payload without pinning a
64 KiB buffer.

The first version had only 64 KiB buffers. A 4 KiB class for small writes was added on the guess that those buffers made
tests slow under the race detector, where `sync.Pool` drops items. The guess was wrong: the time did not fall, and a
profile showed the detector's range checks on large payloads. The class stays because a blocked connection with a few
frames waiting then holds 4 KiB. Its effect on CPU time is below the noise.

## Decisions made without measurement

- **The client ends a drain.** In HTTP/2 the second GOAWAY names the last stream that the server handles, and the client
  re-sends the rest, so it must keep every request until it is answered. Here the client sends `FINISH` after its last
  request. Nothing is refused, so requests are marshaled straight into the output buffer and forgotten. The cost is that a
  paused client holds a drain until the shutdown's deadline or the 75 s bound.
- **The server's request cap is in its preface.** A `GOAWAY` at the cap arrives after a round trip's worth of further
  requests, so it cannot enforce a cap such as 50.
- **One-way messages wait for `FINISH_ACK`.** Otherwise those on a new connection overtake those on the old one, and Raft
  sees reordered appends at each rotation. The cost is one round trip of delay per rotation.
- **One fragmented message at a time.** The receiver has one reassembly buffer, so its memory bound is one message. Large
  messages queue behind each other, but small ones pass. `TCP_NOTSENT_LOWAT` keeps the backlog out of the kernel, where
  they could not.
- **Slow readers are judged by progress.** No backlog size separates a stuck reader from a healthy one with several 16 MiB
  responses. Not reading requests does not bound the backlog either, since accepted calls are answered later. So the hard
  limit drops single responses, as an unknown outcome, and only a lack of progress closes the connection.
- **The read that returns `EAGAIN` stays.** Skipping it after a short read would save a system call per frame, but with
  edge-triggered polling a FIN or RST that arrived with the data would never be seen.

## Details that the specification leaves out

The receiver allocates at most twice the bytes that it has received for an incomplete message, whatever length the header claims. A connection expires at a
uniformly random age from half of the cap to the cap, and the client dials at a random 70 to 90% of the request cap. If that dial fails, the client keeps a
connection that is past only its own age cap. The drain timeout is 15 s more than the longest request timeout.

| Silence | The client |
| --- | --- |
| About 0.4 s | Sends a ping: a `REQUEST` with method 0 and call ID 0. The server answers with an empty `RESPONSE`, but any data will do |
| About 0.9 s | Starts to check its connections to the other gateways or storage nodes too |
| Over 2.1 s | Dials a replacement, so a pause of 2 s causes no dial. New calls use it once the server's preface has arrived |
| About 0.8 s after the replacement works, plus four times the duration of its dial | Closes the silent connection. Its calls fail with `ErrConnectionLost` and are sent again |

A server that is slow, paused or cut off answers no new connection either, so its calls keep waiting on the old one. Silence does not
count while the server is still taking the data that precedes the ping. Buffers hide that progress, so a server that keeps reading and has written
nothing for 425 ms sends the ping's answer in advance, any number of times. It does so only on a connection that has carried a ping or a `ONE_WAY`
message. The Go client pings before its first message above 64 KiB.

A gateway also counts the time for which its connection to a storage node was idle, so it dials once the ping has gone unanswered for 0.4 s.
The delays of two hops therefore total less than 5 s.

On Linux a server stamps each call with the kernel's receive time (`SO_TIMESTAMPNS`), so admission sees the time spent in
the socket buffer. One read has one timestamp, that of its newest packet, which on a busy connection has hardly waited. So a
server also measures how long a readable connection waits for an [event loop](../docs/architecture.md#event-loops), and stamps the calls halfway between the
start of that wait and the newest packet. After a step of the wall clock, the time of the read replaces the kernel's. On other systems, the stamp
is the time of the read.

An idle connection holds one goroutine at each end and no I/O buffer on Linux. Both ends together use 6.8 KB of heap without TLS
(`go test -v -run IdleConnections ./internal/transport`).
