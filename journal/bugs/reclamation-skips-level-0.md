# Reclamation left deleted rows in level 0

**Found by** `sim.TestRestartContinuesReclamation`, which failed in 31 of 88 runs with 32 threads and in none of 554 with 4 or 24. beb1449a failed 66 of 595 with 24.

**Cause.** Unless the disk is full, a table was compacted only if Pebble estimated that its tombstones free more than its size. That estimate counts only
lower levels. If the deleted rows were still in level 0, below the depth at which Pebble compacts it, they stayed.

**Fix.** A table of level 0 also qualifies if over a third of its entries are tombstones. The test then passed 104 of 104 runs with 32 threads.
