# import-redis gave hashes an earlier expiry time

**Found by** a model-run test of the clients and connectors, as a regression of the fix for changing hashes.

**How it showed.** Beside commands that held the source for 0.5 s, about 38 of 20,000 hashes got an earlier time, some by over 500 ms. The exit code was 0.

**Cause.** A read under `WATCH` added the replies of `TIME` and `PTTL`, which were separate commands, so any delay between them was subtracted. Keys that are
read in pieces, and those of a full Redis 7.0, took the same path.

**Fix.** Every path uses `PEXPIRETIME` if the source accepts it. Otherwise `TIME` follows `PTTL`, so a delay can only lengthen a TTL.

**Test.** `TestImportRedisIsExact/reads_expiry_times_exactly_despite_delays`. Its first form delayed all three commands at once, which cancelled out and passed
without the fix. The tester's script finds 0 of 20,000 times changed.

**Cost.** One more pipelined command per key; not measured. Before Redis 7, a key that is read outside a transaction can expire late by that delay.
