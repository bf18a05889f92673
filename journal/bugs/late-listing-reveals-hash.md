# A late page of a listing revealed a foreign hash

**Found by** the model-run test of the security guards, in [the third fix](listing-position-reveals-hash.md).

**How it showed.** A tenant with two namespaces recovered a foreign key of 8 bytes with 1,743 requests. Its second namespace spent the page's time and budget just before the foreign row.

**Cause.** The position was the hash of the row that ended the page, rounded against an earlier row, and the caller could own that one. Any rule that maps the last row to a position has this flaw, and so has a deadline:
some position is possible only if the foreign row exists.

**Fix** (`kv/listing_budget.go`). A page that spends its budget retreats to the last of about 130 checkpoints, which are a function of its start alone, and drops its keys above that. Each interval between checkpoints has a new threshold with
Laplace noise, also if it is empty. So every position is possible with and without any one row. A row spends at most 128 of about 4,096 steps, which is the scale of the noise. Steps count by whole cells of 20 bits, and
inside one cell both the threshold and its noise are 8 times as large. No clock is involved, and a request gets one page.

**[What remains](large-row-shifts-page-ends.md),** by calculation. One row shifts a threshold that is uniform over 2,048 steps. For a value of 512 KiB or more, that changes the probability of an early end by 6% between cells, and by 0.8% inside a cell that the caller has
filled with 128 MiB, all of which each page reads. For a small row the figures are 0.05% and 0.006%. That is about 250 pages per bit for the top 20 bits of a large row, and 15,000 per further bit. A page's duration
shows such a row sooner. Only a range of keys per namespace would end both.

**Tests.** `TestKeyListingThatSpendsItsBudgetEndsAtCheckpoint`, `TestOneForeignRowBarelyChangesWherePagesEnd`, `TestKeyListingDependsOnlyOnOwnRowsBelowItsBudget`, `TestSkipBudgetCountsWholeCellsAfterTheFirst`, `TestRequestListsOnePage`.
A model-run review found that a fixed distance between pauses, or no `maxRowSkipSteps`, passed all of them. `TestDistanceToPauseAmongTombstonesIsGeometric` and `TestLargeForeignPartitionSpendsTheScaleOfTheNoise` fail for those.

**Cost.** A page discards up to a third of its work. It passes about 32 large values, or 256 in a cell that was filled on purpose. The number of pages shows the number of foreign rows to within a few thousand.
