# An export with a hash's expiry could not be imported into the previous release

**Found by** a model-run test of the fixes for backups.

**How it showed.** An import into a cluster of bddeed1 stopped with `operation has unknown options`, also when it was repeated.

**Cause.** `is_hash_expiry` was sent whatever the release of the cluster.

**Fix.** At the first such line the import probes the cluster with a put that has expired. After a rejection it writes the rows with their times, and at the end sends a
`PEXPIREAT` that is conditional on all rows having that time. Any other hash is named, with the exit code 2. Leaving the field out of exports would have lost it on the way into a new cluster.

**Test.** `integration.TestImportIsExact`, the case of an earlier release.

**Cost.** One write per import. For such a cluster, one more write and the key's bytes in memory for each expiring hash. The `import` of bddeed1 still rejects the field.

**Removed since.** Every supported cluster has entry version 4, so the probe, the deferred `PEXPIREAT` and their tests are gone.
