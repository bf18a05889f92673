# Few concurrent `KEYS` finish with slow disk reads: not caused by the queue's limit

**Found by** the model-run test of TLS and recent fixes, as a lead: 2 of 16 finished, against 4 before [the limit](scan-overload-times-out.md), in one run each.

**Method.** Three storage nodes with `GOMAXPROCS=3` and caches of 16 MiB, 3,000 values of 60 KB, and 1 ms more for each `pread64`. One `KEYS` alone takes 4 to 6 s.
Each build had two clusters on four cores, in alternation, with three bursts of 16 `KEYS` each.

| Build | Finished, per burst | `OVERLOADED`, of 96 | `TIMEOUT`, of 96 |
| --- | --- | --- | --- |
| This release | 6, 6, 2, 8, 8, 8 | 48 | 10 |
| Without the limit | 0, 0, 0, 6, 0, 0 | 12 | 78 |
| bddeed1 | 14, 14, 10, 8, 10, 14 | 0 | 26 |

**Why it is no bug.** The limit raises the count, which varies too much for one run to show. The failures are the documented ones of a listing whose page cannot be read within `--timeout`.
No reply was wrong, 4 concurrent `KEYS` always finished, and all 16 did once the disks were fast again.

**What remains.** bddeed1 finishes more. By reading, that is the cost of [the slots for listings](keys-starves-beside-listings.md), two per node here, which a page also holds while it waits for the disk.
More slots were not tried, because they bound the CPU time that listings take from other calls.
