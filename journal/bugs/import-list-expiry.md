# An import dropped a list's expiry time

**Found by** the model-run test of backup, restore, import and export.

**How it showed.** With `expires_at` on only the first line of a list, the list never expired. Appending to an existing list did the same.

**Cause.** `KVGATE.LRESTORE` replaces the expiry time, and a line without one sent 0.

**Fix.** A line above index 0 without a time gets its list's: from an earlier line, or else from the cluster. Changing the command would have needed
an entry version, and would fail the later lines of a list that has expired.

**Test.** `integration.TestImportIsExact`, the case of a list.

**Cost.** One read per list that an import continues.
