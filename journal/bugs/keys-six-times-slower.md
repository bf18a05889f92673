# `KEYS` took six times as long as with bddeed1

**Found by** the model-run test of the clients. It was a regression of [listing both ranges of a hash together](scan-misses-changing-key.md).

**How it showed.** `KEYS none` over 100,000 strings took 0.72 s, against 0.12 s.

**Cause.** In a profile, 41% of the time was seeks, and 28% was `findKeyStart`, which formatted and discarded an error for each empty position. Of the four seeks per key, Pebble skips three,
but it cannot turn the fourth into a step, because that seek has a limit.

**Fix.** `findKeyStart` returns an empty position at once. The cursor steps past a string, and [retains its position](own-tombstones-reveal-foreign-row.md) for the following seeks. The ranges reuse their buffers.
The budgets and checkpoints are the same.

| On four cores of a busy machine | Before | After | bddeed1 |
| --- | --- | --- | --- |
| The store alone, three runs each | 0.68 to 0.83 s | 0.17 to 0.24 s | Not measured |
| A cluster, median of nine | 1.19 s | | 0.35 s |
| The same, twice | | 0.29 and 0.29 s | 0.22 and 0.17 s |

**Test.** `kv.TestKeyListingSeeksAtMostOncePerKey`.

**Cost.** A hash or a list still takes one seek, so that its other rows are not loaded.
