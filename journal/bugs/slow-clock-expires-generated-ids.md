# One slow clock and one dead node made gateways reject their own request IDs

**Found by** a model-run test of the core, which shifted the wall clock of one process.

**How it showed.** With one node's clock 30 h behind and another node dead, 1,113 of 1,114 plain puts got `request_id_expired`, also on shards that neither node held.

**Cause.** Gateways and clients take the time of new IDs from the leaders. With two live voters a leader reported the earlier of the two clocks, which is right for expiring rows but not for this.

**Fix.** `getShardTimeMs` reports nothing for a shard whose two clocks disagree. The gateway keeps its last estimate, which advances with its monotonic clock, or uses another shard's time.

**Test.** `TestSlowClockBesideDeadVoterExpiresNoGeneratedRequestID`.

**Cost.** None.
