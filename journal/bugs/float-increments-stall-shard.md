# INCRBYFLOAT with a tiny increment stalled a shard

**Found by** the model-run test of the work limits.

**How it showed.** 40 transactions of 500 `INCRBYFLOAT k 1e-4940` stopped the shard's other writes for tens of seconds.

**Cause.** `math/big` takes quadratic time to format a float with a negative exponent, here only to print 0. The work meter did not count a command's
own work.

**Fix.** A sum that rounds to 0 is not formatted, which changes no result. The meter counts each command's own work, and the digits of a stored float.

**Test.** `TestTinyFloatIsNotFormatted`, `TestDiscardedValuesCountTowardEntryWork`.

**Cost.** None.
