# A snapshot used a value after fetching it again

**Found by** `sim.TestStatusNamesARepeatedSnapshot` with the race detector, where Pebble overwrites a lazily fetched value at the next fetch.

**Symptom.** Every transfer of a shard whose rows were overwritten meanwhile failed with `row has invalid flags=cc`, in 5 of 5 runs. No run without the detector showed it.

**Cause.** The traversal fetched a row's value, fetched it again to decode it, and then sent the first buffer. Pebble guarantees that buffer only until the next fetch.

**Fix.** It decodes the first buffer.

**Test.** That test, under `-race`.

**Cost.** None.
