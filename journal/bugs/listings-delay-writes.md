# Concurrent `SCAN`s delayed another tenant's writes

**Found by** the model-run test of the storage changes. Most of it was a regression of [the time limit of a page](listing-position-reveals-hash.md).

**How it showed.** 12 connections scanned 20 keys beside a namespace of 400,000, on nodes that shared 4 cores. That namespace's median write went from 3 to 147
ms, against 8 ms with bddeed1.

**Cause.** Each page passed foreign rows for 25 to 75 ms, so a few took every worker of the leader. A page that went through the log held up the shard's writes as long.

A foreign row also cost a seek, and one entry could hold 256 pages. The model-run tests of the sidecar and of the guards showed the second: 100 listings beside expired keys stalled a put for 3.5 s.

**Fix** (`kv/key_listing.go`). A page has [a budget of steps](late-listing-reveals-hash.md) instead of a time limit. It steps over a foreign row, and seeks only at a partition's second one. A batch reads one page. Its other
listings return their own start, and the retry runs outside the log unless another key has expired since. On a busy machine the median write then rose from 3.9 to 5.8 ms, against 8.2 ms with bddeed1, and the put after
100 listings took 9 to 66 ms.

A [later fix](scan-beside-large-values-delays-writes.md) took all pages out of the log.

**Failed attempts.** A 25th of the time limit for all but one page per node left 13 to 32 ms, and 0.3 s after the 100 listings. The budget of steps with a seek per row left 19 ms and 0.4 to 0.8 s.

**Tests.** `TestRequestListsOnePage`, `TestKeyListingAmongManyForeignRowsRevealsNoHash`.

**Cost.** Concurrent listings beside expiring keys need more round trips.
