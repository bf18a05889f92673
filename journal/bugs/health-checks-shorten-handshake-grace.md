# After TLS health checks, a gateway closed valid clients' handshakes

**Found by** the model-run test of the guards. It was a regression of [the fix for stalled handshakes](stalled-handshakes-lock-out-clients.md).

**How it showed.** After 400 health checks and 3 idle seconds, 488 of 1,000 clients with a round trip of 200 ms were closed in their handshake.

**Cause.** The share of connections that never authenticate shortens the grace period, and only later connections changed it.

**Fix.** It also decays with a time constant of 1 s, which a flood outpaces. All 1,000 clients then connect, and so do 60 of 60 during a flood of complete ClientHellos.

**Test.** `transport.TestEarlierHealthChecksDoNotShortenTheGracePeriod`.

**Cost.** None measured.
