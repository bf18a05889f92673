# `SCAN` of expiring keys beside large values delays another tenant's writes

**Open.** No fix has been tried.

**Found by** the model-run test of key listings. It is a regression of [the budget of steps](bug-late-listing-reveals-hash.md).

**How it shows.** One shard has 60 values of 4 MB in one namespace, and 8 connections scan 3,000 expiring keys of another. On a busy machine the first one's median `SET` took 147 ms, against 17 ms with values of 4 kB.
The tester measured 4 ms with bddeed1, and 2.3 s and `OUTCOMEUNKNOWN` beside 250 large values at adjacent hashes.

**Cause,** from the code. `maxRowSkipSteps` charges 128 steps for a row that costs 1,000, so a page loads over 100 MB. A page that meets a newly expired key runs again in the apply loop, with the same budget.

**Possible fix.** Let the entry only commit the time, and list outside the log at that time. Raising `maxRowSkipSteps` alone would weaken the noise that hides foreign rows.

**Test.** `test/knownissues/security/check_scans_beside_large_values.py`, expected to fail.
