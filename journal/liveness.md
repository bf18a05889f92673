# Dead connections and connection caps

## Dropped flows

When a NAT loses its state, established connections go silent while new ones work. Only `TCP_USER_TIMEOUT` ended them, after 30 s.

| Option | Verdict |
| --- | --- |
| A lower `TCP_USER_TIMEOUT` | Not built. It also ends the connection of a paused peer whose window has closed, sees nothing behind a proxy, and exists only on Linux |
| A heartbeat on every connection | Not built. 10,000 clients and 600 gateways have about 130,000 connections, most of them idle |
| Close after an unanswered ping | Not built. An overloaded peer would get a wave of handshakes and resent calls |
| Ping only while data is expected, and close only once a new connection works | Chosen |

The new connection is the evidence: a slow, paused or partitioned peer does not answer it either. An idle connection has no timer, and a busy one has
one timer event per check and one atomic increment per read. The ping is a request for an unknown method, because an earlier release closes a connection on an
unknown frame kind but answers that with an error.

The first version dialed after 1 s of silence. That failed three tests which require a 2 s pause and a slow link to cause no dial, so the second dialed after four silent checks of 0.5 s.
That was exactly on the boundary, because a 2 s pause is 2 s and a round trip of silence. A connection whose checks began at the start of the pause dialed just before the answer
arrived, and `TestTimeoutsAndResetsCauseNoReconnectStorm` failed in 2 of 48 runs. A fifth check of 0.5 s would close a dropped flow after up to 4 s instead of 3.5 s. Five checks of
425 ms dial after 2.125 to 2.55 s and close after at most 3.4 s. The measurements below used the checks of 0.5 s.

Idle connections are found only when they are used, so a gateway with little traffic paid the delay once per storage node. One silent connection now starts
the checks on its siblings. If two hops lose their flows at once and the gateway is idle, their delays still add up, and one simulated write failed 4 to 6 s after the drop.

Real processes, with nftables dropping every established flow of a hop, 240 batches a second and a timeout of 2 s:

| Hop | Batches failed before | After |
| --- | --- | --- |
| Client to gateway | 6,751, over 29 s | 132, all started in the first 2 s |
| Gateways and storage nodes to storage nodes | 2,209, over 13 s | 221, all started in the first 2 s |

The HTTP, Redis and admin ports keep the kernel's 30 s. Their clients are not ours, and a reset would be dropped like every other packet of the flow, so closing
sooner would help no call. It would only end the idle connections of healthy clients after a short outage.

## Connection caps

With `ulimit -n 1024`, 1,000 idle connections to `/healthz` took all 1,024 descriptors of a storage node, and its next probe timed out. A plain cap would
protect the store but let the same connections lock out the probe, as they could on the ports that had one.

So at the cap a new connection replaces the oldest that has made no authenticated request. Evicting at once would let a burst of real clients reset each other
before their requests were read. A connection therefore has a grace period, and the accept loop waits for it. The period is proportional to the cap, because a fixed 250 ms would
take a port of 64 connections 4 s to get through 1,000 queued ones. The same input now leaves the node at 105 descriptors, and the probe is answered in 0.17 s.

The servers call the limiter instead of getting wrapped connections, because the transport's raw socket path needs the `*net.TCPConn` itself.

## Shares of the open files

A process divides its limit on open files among its ports and its store, and keeps the rest
for outgoing connections and the Raft log. With a limit of 65,536 or more, the maxima below apply. Below 256 a server does not start.

| User | Share of the limit | Maximum |
| --- | --- | --- |
| Admin port of any role | 1/16 | 256 |
| A storage node's port | 1/4. A quarter of that is reserved for other storage nodes and operators | 16,384 |
| A storage node's table files | 1/4 | 16,384 |
| A gateway's SDK port | 5/16 | 4,096 |
| HTTP port of a gateway or sidecar | 1/4 | 2,048 |
| Its further connections that wait for a change | On a gateway, what the port leaves of 3/8; on a sidecar, 1/16 | 12,800; 1,024. With TLS, half of that |
| A sidecar's Redis port | 3/8 | `--max-connections` |
