# A key listing revealed other namespaces' keys

**Found by** the model-run test of the security guards.

**How it showed.** With a token for one namespace, about 600 listings on the binary port recovered a partition key and sort key of another, byte for byte.

**Cause.** The rows of all namespaces are interleaved by hash. A listing started at any row key that the caller named, and returned the exact number of
rows that it had passed, so a bisection on the start found every row. The next position leaked too: it was the shortest hash between two
adjacent partitions, which a tenant could sharpen with a key of its own. So did the charge to the response budget.

**Fix** (`kv/key_listing.go`).
- A position inside a hash must name the caller's namespace. Foreign rows are only ever entered at their start.
- The count has only the caller's rows, or is at least the constant 2,048 if the page has spent a budget. The charge is constant.
- A page that is full ends at a position computed from the caller's last key alone.
- Own and foreign rows have separate random budgets, from 2,050 to 4,096 steps. One foreign partition costs at most 256. Foreign steps are charged per cell of hashes
  with the same top 20 bits, once the page has passed the whole cell. A page that has spent that budget ends at the shortest hash among the partitions of its second half.
  Below 2,050 foreign steps, the result does not depend on foreign rows at all.

A [third fix](listing-position-reveals-hash.md) replaced the count and the own budget, and applies the foreign budget only after a time limit.
A [fourth](late-listing-reveals-hash.md) replaced that budget.

**The first attempt** had one random budget for all rows. A model-run test of it spent that budget with keys of its own, and recovered the hash of a partition with a value
of 1 MiB from the mean length of the pages. It also found that each key then counted as about three rows, so `KEYS` failed at 420,000 keys.

**Options that were dropped,** by reasoning.
- A fixed budget with a coarse count: the page's end flips at one exact start, which is a foreign hash.
- A fixed grid of hashes alone: bounded work at 40 TB needs about 20 bits, which confirm a guessed key in a small cluster.
- Encrypted cursors: xxHash is invertible, so a tenant's own keys give it any start that it wants.

**What remains.** A listing has to pass foreign partitions, so its duration depends on them. On a shard with more foreign steps than the budget, so does the distribution of its
page ends, down to a cell. A tenant with a second namespace can fill one cell with 16,000 steps and look inside it, through noise of 3,300 steps. Only a keyed hash or a
range per namespace would end that, and either moves every stored row.

**Tests.** `TestKeyListingDoesNotDependOnFewForeignRows`, `TestKeyListingAmongManyForeignRowsRevealsNoHash`,
`TestKeyListingPagesDoNotShrinkBesideLargeForeignValues`. The fourth fix replaced the test of the cells with `TestSkipBudgetCountsWholeCellsAfterTheFirst`.

**Cost.** A page passes a quarter fewer foreign partitions on average. The time was not measured.
