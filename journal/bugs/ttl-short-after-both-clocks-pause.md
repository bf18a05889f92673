# A TTL was short after a pause that stopped the leader's wall clock too

**Found by** the model-run test of the core, as the rest of ttl-starts-before-pause.md.

**How it showed.** The leader's machine paused for 120 ms with both its clocks. A put before the next heartbeat expired 119 ms early.

**Cause.** The leader's clock and its estimates of the others were all behind by the pause, and nothing local could show that.

**Fix.** A write that sets a TTL waits until one other voter has read its clock after the write's arrival, and the TTL starts no earlier. The reading comes with the
rounds in which reads confirm the leadership. If it is over 500 ms ahead, the lower of two readings counts; without a second one the write is refused, as with two clocks
that disagree. A voter of an earlier release gives no reading.

**Failed attempt.** With the times of the proposal, a slow link lengthened the TTL by the new round trip (`TestDelayedHeartbeatsShortenNoTTL`). The write keeps
the times of its arrival instead. A time stamp from the gateway would need no round trip, but the gateway can be on the paused machine.

**Test.** `TestTTLStartsAfterPauseOfLeadersClocks`, `TestTTLIgnoresOneFollowerThatIsAheadOrSilent`.

**Cost.** One round trip without a disk write for such a write, and one new field. In three alternating runs of `kvbench run steady --rate 100`, where a third of the writes have a TTL,
action p50 was 10.9–13.1 ms instead of 10.3–13.1, and server CPU 38.0–40.5 µs per call instead of 38.7–40.4. All nodes shared four cores of a busy machine.
