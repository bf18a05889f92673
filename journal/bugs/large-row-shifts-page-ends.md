# A large foreign row shifts where the pages of a listing end

**Open.** No fix is possible while the rows of all namespaces are interleaved.

**Found by** calculation, in [the fix of late pages](late-listing-reveals-hash.md), and reproduced on a store.

**How it shows.** A tenant's second namespace has 32 values of 512 KiB at low hashes, and 32 at high ones. Of 4,000 pages from hash 0, 2,761 ended between the two groups. With one more such row between them, 2,964 did.
So some thousands of pages show whether a range of hashes has a large row. They show no key and no value.

**Cause.** The row spends 128 steps of a threshold that is uniform over 2,048.

**Why no budget ends it.** A page with bounded work always ends before some number N of large foreign rows, and a useful one passes an empty range. Adding those rows one by one takes the probability of an early end from 0 to 1, so
one of them changes it by at least 1/N. Halving the effect doubles the bytes that a page loads, which are over 100 MB already. A page without a bound would show the row in its duration or its timeout, as it does today.
Only an index or a range of keys per namespace avoids foreign rows, at the cost of a second write per key or of moving every row.

**Test.** `kv.TestExpectedFailureLargeForeignRowShiftsPageEnds`. It uses the budget alone, because the 8,000 pages on a store took 200 s.
