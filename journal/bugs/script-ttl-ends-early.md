# A TTL that a script set ended early

**Found by** the model-run test of the Redis protocol.

**How it showed.** With heartbeats delayed by 80 ms, `SET PX 6000` in a script expired after 5,930 ms.

**Cause.** A script's clock was the time of a read: the second-highest estimate, which lags. Plain writes start a TTL at the highest.

**Fix.** The clock of a Redis read is the time at which a write would start a TTL. Rows still expire by the other time.

**Test.** `TestClockOfRedisReadIsStartOfTTL`.

**Cost.** With one clock ahead, `PTTL` can be up to 500 ms too low.
