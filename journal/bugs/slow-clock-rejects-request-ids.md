# Beside a slow clock, correct request IDs were rejected as too new

**Found by** the model-run test of the core, by reading.

**How it showed.** With two live voters, one of them 3 hours behind, a write with a current UUIDv7 got `invalid_argument`.

**Cause.** An ID may be 2 hours ahead of replicated time, which follows the earlier of two clocks.

**Fix.** While two clocks disagree, the leader puts the later one in the entry, and under entry version 4 that bounds the IDs.

**Test.** `TestCurrentRequestIDIsValidBesideSlowClock`.

**Cost.** If the later clock is the wrong one, a client with an equally wrong clock can leave records that outlive the retention.
