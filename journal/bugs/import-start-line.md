# `--start-line` skipped rows of a piped export

**Found by** the model-run test of backup, restore, import and export.

**How it showed.** An interrupted `export | import` advised `--start-line N`. Following that advice exited with 0 and left out 42,197 of 300,000 rows.

**Cause.** An export has another order each time, and nothing checked that the skipped lines were the imported ones.

**Fix.** A failed import of anything but a regular file saves a checksum of the lines before N in `TMPDIR`. An import from line N with other
lines before it exits with 2, and so does a line past the end of the input. The advice names the limit. Refusing `--start-line` on every pipe would
have broken `gunzip | import`, and an export in a fixed order would still differ after a write. Files are not checked, because correcting earlier
lines between two runs is normal.

**Test.** `integration.TestImportIsExact`, the case of a start line.

**Cost.** A checksum of every line. Not measured by itself.
