# A restore issued versions below earlier ones

**Found by** the model-run test of backup, restore, import and export.

**How it showed.** A backup was restored, `trust-survivors` ran on that cluster, and the backup was restored again elsewhere. New versions were lower
than the first cluster's by about 2^40. By reading, a slow clock on the machine that ran `restore` did the same.

**Cause.** A restore started the counters at the local clock in microseconds, and assumed that no counter was ahead of it. The margin of
`trust-survivors` put one 12.7 days ahead.

**Fix.** The counters start at the clock in nanoseconds, by the later of the local clock and the cluster's. A margin is then worth a thousandth of the
time. Two restores use the same function of the clock, so no added constant could help, and the second cannot ask the lost cluster.

**Test.** `sim.TestRestoreStartsVersionsAtTheClustersClockIfThatIsLater`.

**Cost.** Versions after a restore exceed 2^53, so a program must not parse them as floating-point numbers. They stay below 2^63 until the year 2262,
and take one more byte.
