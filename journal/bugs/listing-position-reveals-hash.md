# The end of a listing's page revealed a foreign hash

**Found by** the model-run test of the clients, in the second fix of [listing-reveals-foreign-keys.md](listing-reveals-foreign-keys.md).

**How it showed.** A tenant wrote 15,000 tombstones of its own, and recovered a foreign key of 8 bytes from 8 listings. The number of pages also showed how many keys other namespaces had.

**Cause.** The cursor paused every 256 tombstones, counted from the last live row of any namespace, and a page could end at such a pause. Both earlier fixes let foreign rows
spend a budget, and added noise to hide it.

**Fix** (`kv/key_listing.go`). Foreign rows and tombstones spend nothing but time. Until a random deadline of 25 to 75 ms, a page's keys, count and position are a function of the namespace's own rows and the shard's range.
After it, the page ends at the next own key or tombstone that the cursor stops at, or else by the earlier rule for foreign rows, at a rounded hash. The distance between pauses is geometric,
so a pause says nothing of where the count started. The listings of one request share the deadline. The sidecar ends a `SCAN` after 1 s and a `KEYS` after 20 s, since the count has no foreign rows.

A [fourth fix](late-listing-reveals-hash.md) replaced the time limits and their tests.

**What no listing can hide on this layout.** Rows are ordered by hash and then by namespace, so a listing passes foreign rows, and its duration depends on them. A page that must return in bounded time has that duration
in its end. Only an index or a key range per namespace would remove it, at the cost of a second write per key or of moving every row. A fixed grid of pages was dropped by reasoning: one that bounds the time in
the largest shard needs hundreds of round trips for an empty one, and leaves the duration.

**Tests.** Since the fourth fix, `TestKeyListingDependsOnlyOnOwnRowsBelowItsBudget`, `TestDistanceToPauseAmongTombstonesIsGeometric` and `TestRequestListsOnePage`.

**Cost.** A page of a sparse namespace holds a reader for up to 75 ms, or the shard's apply if it goes through the log, and a scan needs fewer pages. `KEYS` in a large cluster fails after 20 s instead of after a million foreign rows. Not measured.
