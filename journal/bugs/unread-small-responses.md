# Unread small responses overflow the response pool

**Found by** the model-run test of the guards.

**Symptom.** One tenant sent 12,000 probes on each of 800 SDK connections and read nothing. All gets of another tenant were refused until at least 13 s after the input
stopped, and the gateway reached 333 MiB.

**Cause.** Probes, pings and refusals are answered whatever the pool holds. The only bound was 256 KiB per connection, 1 GiB for the port, and the evictor freed 3 MiB a second.
A backlog under 64 KiB counted for no tenant.

**Fix.** A handler declares how much of a response it has reserved. The rest, on all connections whose sockets are full, gets an eighth of the pool; beyond that, the connections
that hold the most are closed. Every backlog counts for its tenant, and an evictor frees the whole excess at once. A storage node keeps the per-connection bound: its peers are
gateways, which no tenant can stop from reading.

**Not chosen.** Pausing each connection earlier: a paused reader keeps up to 128 KiB of read buffers, which is the same problem.
Counting connections whose sockets are not full: a change of the gateway list answers thousands of watchers at once.

**Tests.** `TestUnreadResponsesWithoutReservationAreBounded`, `TestEvictionFreesAllThatExceedsTheLimit`. The original case gave 171 of 171 gets and 182 MiB.

**Cost.** Two more atomic operations per response, and those on the tenant's account; not measured.
