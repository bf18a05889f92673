# An initial TTL could start from an unreliable clock

**Found by** a model's reading of the code.

**How it showed.** It was not seen on a cluster.

**Cause.** With two live replicas whose clocks disagree, a leader refuses writes that set a TTL. Its check omitted `initial_ttl`, so such a counter
could expire early.

**Fix.** The check includes it.

**Test.** `TestInitialTTLNeedsReliableTime`.

**Cost.** Such increments get `unavailable` in that state.
