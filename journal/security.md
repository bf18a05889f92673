# Security

## Problem

The target has 600 gateways connected to 120 storage nodes, and 10,000 clients that replace about 20 connections each every 30 to
60 s. The transport's speed comes from things that a `tls.Conn` takes away: pooled read buffers, kernel receive timestamps for
admission, a non-blocking inline write, and one system call for many frames. Authentication had to add nothing per call, and
revocation had to reach connections that stay open for days.

Every timing below was taken on 20 shared vCPUs (AMD EPYC) with a load average of 37 or more. They are a diagnosis.

## TLS under the transport

- **A `tls.Conn` as the socket** (not built). It writes each record with its own system call, cannot write without blocking, and
  hides the descriptor, so the wait in the socket buffer would be invisible to admission.
- **Kernel TLS, or our own record layer from exported keys** (not built). Go exposes the traffic keys only through its key log, and
  either would be cryptographic code of our own.
- **`tls.Conn` as a pure codec** (chosen). After the handshake, the `net.Conn` under it does no I/O: its `Read` returns what the socket
  has received and then a timeout, which `crypto/tls` does not treat as fatal, and its `Write` collects records. A 60 KB frame is one write.

| Echo of one frame, both ends on one CPU, three runs | Plain | TLS |
| --- | --- | --- |
| 128 B | 22 to 25 µs | 29 to 31 µs |
| 4 KiB | 26 to 27 µs | 33 to 40 µs |
| 60 KiB | 60 to 67 µs | 204 to 222 µs |

`crypto/tls` never shrinks its input buffer, which grows to about twice the largest record. The sender therefore decides the
receiver's memory:

| Record size | Heap of both ends after a 100 KiB echo | 60 KiB echo, alternating runs |
| --- | --- | --- |
| No TLS | 5 KB | |
| 16 KiB, the default | 96 KB | 150, 225, 222 µs |
| 4 KiB (chosen) | 33 KB | 227, 133, 192 µs |
| 2 KiB | 28 KB | |

## Handshakes

| New connection and one call, both ends, four runs | Time |
| --- | --- |
| Plain | 0.17 to 0.24 ms |
| Token, full handshake | 1.42 to 1.48 ms |
| Token, resumed | 1.16 to 1.21 ms |
| Token, resumed, X25519 only | 0.59 to 0.82 ms |
| Mutual, full | 1.42 to 1.88 ms |
| Mutual, resumed | 0.85 to 1.42 ms |

The guess was that resumption would make a rotation nearly free. It saves about a fifth: TLS 1.3 still exchanges keys, and Go's default
exchange includes ML-KEM. A first benchmark with one self-signed certificate showed no gain at all, because it had no chain to verify.
ML-KEM stays on. By extrapolation, a gateway at the target accepts about 9 connections a second, which is under 1% of a core.

Go keys its session cache by server name. All gateways share one name and each has its own ticket keys, so the cache is keyed by address.

`kvbench run steady --rate 300 --users 300 --clients 100`, three alternating runs, CPU per call:

| Arm | Client | Servers |
| --- | --- | --- |
| Plain | 7.1 to 8.9 µs | 35 to 58 µs |
| `--secure` | 8.0 to 10.4 µs | 36 to 66 µs |
| Plain, `--connection-age 1s` | 10.4 to 13.8 µs | 42 to 71 µs |
| `--secure --connection-age 1s` | 15.3 to 16.9 µs | 43 to 56 µs |

The servers' column follows the machine's load more than the arm: when the CPUs are busy, batches grow. It settles nothing.

## Where a caller is authenticated

- **A token in every request** would cost a hash per frame, and let a caller without one hold a connection and send 18 MiB.
- **A token in the preface** (chosen) adds no round trip. The server answers only once it has admitted the caller, so a rejected
  connection never reaches the decoder. The connection carries an immutable grant, and a frame costs a search of its methods and namespaces.

Nothing checks validity per frame. Each process keeps a table of its connections and their credentials, and closes the invalid ones
when the policy changes and once a second. A gateway does that before it reports the new revision, so `token revoke` returns only
when the connections are gone. Tokens are hashes in the configuration, not signed claims: a signed token needs a pushed
revocation list anyway.

A list of methods per role was not enough. `METHOD_EXECUTE`, which a gateway needs, also reached the metadata shard through namespace
0 and carried the steps of a restore. Both are now checked against the grant. The test that tries every method with every credential
also found that nodes had been allowed to read each other's telemetry for the dashboard; in a secure cluster the CLI serves that instead.

## Rotation

A resumed session keeps the certificate of its first handshake. After a renewal, a node would have gone on presenting its old
certificate through tickets, and revoking that one would have cut it off. Each version of the files therefore has its own ticket keys
and session cache, and connections from an earlier version are rotated.

The first version rotated them all at once. At the target that is 72,000 handshakes within one second, a synchronized stall of the kind
that the configuration push avoids. A process now rotates 32 connections a second, or a twentieth of them if that is more.

## Revocations for clients

At first only nodes received revocations, so a client still sent its token to a revoked gateway, and a sidecar's admin port accepted a
revoked certificate. The serial numbers now travel with the gateway list, which clients already watch. A client keeps their union, since
gateways lag, and changes the gateway that it polls, since storage cuts a revoked one off before it hears of its own revocation.

## Fault injection

The fault network reads frames, so it cannot sit under TLS. It wraps the secured network instead, and only a dialed `TLSConn` can be read
and written directly; an accepted one cannot, so no wrapper can skip the admission. `kvbench run faults --secure` ran 73 faults and
checked 1,056,604 operations without a violation.

## Exact rules that the manual leaves out

A browser can reach loopback, so an admin port, and an HTTP port that asks for no token or password, answer 403 `permission_denied` to a request from a page
of another origin. Without TLS they also require a `Host` header that is `localhost` or a loopback address, which defeats DNS rebinding. A request without
`Accept-Language`, or with `Sec-Fetch-Mode`, may also have another IP address or a name without a dot, such as that of a proxy's upstream. A browser
sends neither kind to such a host.

If the password file becomes empty, unreadable or partly invalid, after 2 s
the sidecar accepts only its valid lines and logs a warning. With no valid line, `/readyz` fails. A pipe, such as `<(command)`, is read once, at the start.

A revocation holds on each kind of node as follows.

| Node | What happens |
| --- | --- |
| A running gateway | The command waits for it, also if it is lost, unless its port refuses connections. It keeps serving while the metadata shard is down |
| A starting gateway | It answers `unavailable` and is not ready until most nodes of the metadata shard have confirmed its tokens |
| A draining gateway | It confirms its tokens in the same way before each request |
| A gateway that `kvgate node dismiss` has removed | The storage nodes refuse the requests that it relays for a revoked credential |
| A storage node | The command waits for the live ones, and exits with 7 if those that lack the revocation are a quorum of a shard |

A connection closes within a second of its credential's expiry, or of its authority's removal from `ca.crt`. After large messages, an idle connection holds 33 KB of
heap at its two ends together, and 5 KB without TLS (`go test ./internal/transport -run Idle -v`).

- `SCAN` passes the partitions of every namespace, so its duration shows how much data a range of hashes holds. A page that passes over about 2,000 foreign or deleted
  rows, or 16 values of 512 KiB, can end early, at a hash that is computed from its start. Which one is random, and shows the density of the data. Keys and counts are the caller's alone.
  Some thousands of pages show the first 20 bits of the hash of a foreign row of 512 KiB or more. A [shard key's](../docs/configuration.md#shard-keys) value with
  over 20,000 partitions is dense enough to show the 32 bits of its hash.
- Handshakes [take turns](../docs/limits.md#new-connections) for the CPU. Each TLS port serves 512 at a time, and 64 connections that have sent over 4 KiB and have not authenticated. On an admin port, any request
  counts as authentication for this limit. Others wait, newest first, and replace
  one that has taken over 2 s. While most fail, they replace one whose peer has taken over 128 ms, or 16 ms among the 64. A client's TLS handshake must stay under 24 KiB, and an HTTP request has at most 200 headers in 16 KiB.
- An IP address with at most 32 handshakes takes one of 64 more slots instead of waiting. Clients behind one proxy count as one address. The addresses also take turns to enter a full port.
