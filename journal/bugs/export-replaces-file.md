# An export replaced a file that appeared while it ran

**Found by** the model-run test of backup, restore, import and export.

**How it showed.** Two overlapping exports to one name both exited with 0, and the slower one replaced the other's file.

**Cause.** The name was checked only at the start, and the file was published with a rename.

**Fix.** It is published with a hard link, which fails if the name exists. Without hard links, an exclusive create reserves the name before the
rename. A backup had a similar gap between its check of the location and its header, and now refuses to finish over an existing manifest.

**Test.** `cli.TestExportKeepsAFileThatAppearsMeanwhile`.

**Cost.** None.
