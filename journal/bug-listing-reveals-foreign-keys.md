# A key listing revealed other namespaces' keys

**Found by** the model-run test of the security guards.

**How it showed.** With a token for one namespace, about 600 listings on the binary port recovered a partition key and sort key of another, byte for byte.

**Cause.** The rows of all namespaces are interleaved by hash. A listing started at any row key that the caller named, and returned the exact number of
rows that it had passed, so a bisection on the start found every row. The next position leaked too: it was the shortest hash between two
adjacent partitions, which a tenant could sharpen with a key of its own. So did the charge to the response budget.

**Fix** (`kv/key_listing.go`).
- A position inside a hash must name the caller's namespace. Foreign rows are only ever entered at their start.
- The count has only the caller's rows, or is the constant 4,096 if the page has spent its budget. The charge is constant.
- A page that is full ends at a position computed from the caller's last key alone.
- The budget is random, from 2,050 to 4,096 steps, and one foreign partition costs at most 256. A page that has spent it ends at the shortest hash among
  the partitions of the budget's second half. Below 2,050 foreign steps, the result does not depend on foreign rows at all.

**Options that were dropped,** by reasoning.
- A fixed budget with a coarse count: the page's end flips at one exact start, which is a foreign hash.
- A fixed grid of hashes: bounded work at 40 TB needs about 24 bits, which confirm a guessed key in a small cluster.
- Encrypted cursors: xxHash is invertible, so a tenant's own keys give it any start that it wants.

**What remains.** A listing has to pass foreign partitions, so its duration and the distribution of its page ends depend on them. By calculation, one
small partition shifts that distribution by 1/400 of its standard deviation, so one bit of its hash takes several 100,000 listings; one that starts
with a large value or many tombstones shifts it by up to 0.6. Only a keyed hash or a range per namespace would end that, and either moves every stored row.

**Tests.** `TestKeyListingDoesNotDependOnFewForeignRows`, `TestKeyListingAmongManyForeignRowsRevealsNoHash`.

**Cost.** A page passes a quarter fewer foreign partitions on average. The time was not measured.
