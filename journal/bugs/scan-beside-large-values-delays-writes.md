# `SCAN` of expiring keys beside large values delayed another tenant's writes

**Found by** the model-run test of key listings. It was a regression of [the budget of steps](late-listing-reveals-hash.md).

**How it showed.** One shard has 60 values of 4 MB in one namespace, and 8 connections scan 3,000 expiring keys of another. On a busy machine the first one's median `SET` took 147 ms, against 17 ms with values of 4 kB.
The tester measured 4 ms with bddeed1, and 2.3 s and `OUTCOMEUNKNOWN` beside 250 large values at adjacent hashes.

**Cause.** `maxRowSkipSteps` charges 128 steps for a row that costs 1,000, so a page loads over 100 MB. A page that met a newly expired key ran again in the apply loop, with the same budget.
Raising `maxRowSkipSteps` would weaken the noise that hides foreign rows.

**Fix** (`storage/listing.go`). A listing in the log only commits the time. The leader then reads the page outside the log, by the replicated time alone, so keys that expire meanwhile cannot send it back.
Pages also left the request workers: [they have their own queue](keys-starves-beside-listings.md). In two alternating runs on four busy cores, the median `SET` fell from 136 and 99 ms to 25 and 22 ms. With values of 4 kB it was 11 ms.

**Rejected,** by reasoning. Omitting the expired keys in the first read and committing the time afterwards would lose a key whose TTL a concurrent write extends. Leaving the second read to the sidecar would never end while keys keep expiring.

**Tests.** `kv.TestKeyListingInTheLogOnlyCommitsTheTime`, `storage.TestListingOfExpiringKeysReturnsItsPageAfterOneCommit`.

**Cost.** One more confirmation of the leader's term for such a page, beside its read. Followers never executed the listing, so the log's meaning is the same.
