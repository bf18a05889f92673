# A low `--max-rate` failed a backup

**Found by** the model-run test of backup, restore, import and export.

**How it showed.** With 36 parts at 560 KiB/s, one run of two exited with 5 after losing a snapshot eight times.

**Cause.** A part waited over a minute for the rate limit between two reads, and the node closed its snapshot as unused.

**Fix.** The wait sends an empty read every 15 s. Smaller reads would not do, because one entry can have megabytes.

**Test.** `sim.TestSlowBackupKeepsItsSnapshot`.

**Cost.** None.
