# The expected failure of shifted page ends passed its bound by chance

**Found by** the model-run search for flaky tests.

**How it showed.** `TestExpectedFailureLargeForeignRowShiftsPageEnds` failed in 1 of 158 runs, with shares of 0.742 and 0.720.

**Cause.** The test, not the product. It assumed that the row shifts the share by 0.06. The measured mean is 0.037 with a standard deviation of 0.0044,
so the bound of 0.025 was only 2.7 deviations away.

**Fix.** The test draws 120,000 pages for each share instead of 20,000, which puts the same bound 6.6 deviations away.

**Test.** The test itself.

**Cost.** About 0.7 s of CPU in the tests.
