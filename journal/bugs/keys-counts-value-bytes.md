# `KEYS` failed with 1,100 keys of 4 MB

**Found by** the model-run test of the clients.

**How it showed.** `ERR KEYS exceeds the limit of 1000000 rows`. Over a million expired fields that were not yet reclaimed did the same.

**Cause.** The limit applied to the pages' measure of work, which has a step for each 4 KiB of a value and for each expired row.

**Fix.** It applies to the keys that the pages list. The work still ends a `SCAN`, and still extends the time for which `KEYS` may pass other namespaces.

**Test.** `resp.TestKeysLimitCountsKeysWhateverTheirSize`.

**Cost.** `KEYS` loads each string, so it runs for as long as its namespace's data takes: 8 s for those 4.4 GB. Rows of the namespace that are no Redis key do not count toward any limit.
