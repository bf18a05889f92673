# A script could not read a hash of 4.5 MB

**Found by** the model-run test of the clients.

**How it showed.** `HLEN` of 300 fields of 15,000 bytes, in a script, exceeded "the limit of 8388608 bytes".

**Cause.** The pages of a scan each start at the first row and grow 16-fold, and all were conditions of the commit. So the limit was between 4 and 8 MiB.

**Fix** (`rediscmd/draft.go`). If the conditions do not fit, they omit each page whose rows start a larger one, which implies it. A page that differs from the larger one stays, so its validation
conflicts and the script runs again. Omitted pages stay cached after a conflict, because a newer one would pass that validation and make the limit's error final.

**Option that was dropped,** by reasoning. Always omitting them would add a fetch after each conflict on a small, busy hash.

**Tests.** `TestScriptReadsHashUpToTheLimit` and `TestScriptValidatesRowsOfOmittedPages` in `resp`.

**Cost.** A script may fetch 17 MiB instead of 16. The commit's format is the same.
