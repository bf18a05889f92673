# A discarded restore left its tokens valid

**Found by** the model-run test of backup, restore, import and export.

**How it showed.** A restore with `--restore-tokens` was interrupted and discarded. Its tokens then read the rows of the backup that replaced it. With
`--keep-config`, its tenants and limits stayed too.

**Cause.** The whole configuration was applied before the first row, and a discard deletes only rows and records.

**Fix.** Only namespaces and certificate revocations precede the rows. Tenants and limits follow the last part, and tokens the last unlock, after
which nothing can be discarded. Adding them just before the unlock would have left a window. A repeated command adds the tokens if only they are
missing.

**Test.** `sim.TestDiscardedRestoreLeavesNoTokenOrTenant`.

**Cost.** During a restore, the backup's tokens get `unauthenticated` in place of `unavailable`.
