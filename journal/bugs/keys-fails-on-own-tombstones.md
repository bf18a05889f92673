# `KEYS` failed on a hash's deleted fields, and blamed other namespaces

**Found by** the model-run test of key listings. It was a regression of [the time limit of KEYS](scan-outlasts-timeout.md).

**How it showed.** With `--timeout 500ms` and one hash with 900,000 deleted fields, `KEYS *` failed in 3 of 3 calls.

**Cause.** The pages inside that partition counted as pages over other namespaces.

**Fix.** A page that ends inside a partition does not count. Whole deleted keys still do, so the error and the manual name them.

**Test.** `resp.TestKeysPassesItsOwnTombstonesPastTheTimeout`.

**Cost.** None.
