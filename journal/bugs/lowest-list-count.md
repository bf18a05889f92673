# LREM and LPOS accepted -2^63

**Found by** a model's comparison with Valkey at the ends of the integer range.

**How it showed.** `LREM k -9223372036854775808 a` removed every `a`, and `LPOS` with that rank returned null. Valkey rejects both.

**Cause.** The magnitude was clamped.

**Fix.** Under entry version 4, and in scripts, both return Valkey's error. `LSET` stays as it is: Valkey truncates its index to 32 bits, and so
overwrites an element for an index such as 2^32 or -2^63. kvgate answers that it is out of range.

**Test.** `TestLowestCountAndRankAreOutOfRange`.

**Cost.** None.
