# A TTL that was set just after a machine's pause started before it

**Found by** the model-run test of the core.

**How it showed.** Three nodes were paused for 3 s together with their monotonic clocks. Puts with a TTL of 2 s that had queued meanwhile were
acknowledged with an expiry in the past.

**Cause.** A peer's clock is estimated from the leader's uptime, so both estimates were behind, and outvoted the leader's correct clock until the next
heartbeat.

**Fix.** A node notes when its wall clock jumps ahead of its uptime. If its clock is then outvoted only by readings that it requested earlier, it
refuses writes that set a TTL.

**What remains.** If a leader's wall clock stops too, for less time than it takes to lose the leadership, it has no local evidence of the pause. A TTL
that starts before the next heartbeat is then short by the pause: 116 ms in the test. Only a fresh reading of another clock for each write could tell,
and that costs a further round trip. ttl-short-after-both-clocks-pause.md adds it.

**Test.** `TestTTLStartsAfterPauseOfMonotonicClocks`.

**Cost.** Such writes get `unavailable` for one heartbeat after a pause or a step of the leader's clock.
