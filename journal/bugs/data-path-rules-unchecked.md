# No test failed when some rules of the data path were turned off

**Found by** a model that planted bugs in the caches, the write buffers, replication, the gateway and export. It found no bug in the product.

**How it showed.** Of 26 bugs in `kv`, `kv/engine` and `gateway`, 10 passed every test of their own package. The simulation was not run on them. Export and the answer before the leader's fsync had no planted bug.

| Planted bug | Test that detects it |
| --- | --- |
| A cached Redis read ignores a commit between two of its rows | `TestCachedRedisReadSeesWholeCommits` |
| A script's cached page is served during a commit | `TestCachedRedisReadIsNotOlderThanVisibleCommit` |
| A get, or a drain of one partition, ignores the list that is being drained | `TestWriteStaysVisibleDuringItsDrain` |
| A shard is destroyed or replaced without a drain | `TestBufferedWriteDoesNotOutliveItsShard`, `TestBufferedWriteDoesNotOverwriteInstalledSnapshot` |
| An expired row is deleted before the state that expires it is drained | `TestExpiredRowIsDeletedOnlyAfterTheStateThatExpiresIt` |
| The leader counts itself before its fsync | `TestWriteWaitsForTwoSyncedDisks` |
| A gateway's snapshot has only the first page, or serves another namespace | `TestGatewayKeepsNoSnapshotOfPartOfPartition`, `TestGatewaySnapshotServesOnlyItsNamespace` |
| An export mixes two snapshots, repeats a range, or omits a split's child | `TestExportHasEachRowOnceAfterSnapshotLossAndSplit` |
| An export has expired rows, or reads from a deposed leader | `TestExportOmitsExpiredRowsAndOtherNamespaces`, `TestDeposedLeaderOpensNoSnapshotForExport` |
| An expired request ID applies again | `TestRequestRecordsLastOneDayAndNeverApplyAgain` |
| A scan ends at a short page | `TestScanContinuesAfterShortPages` |

The last two cover, through the SDK, what [the history checker](../checking.md) does not see. The day passes in steps of the clocks.

**Why load barely found the first.** On several threads a read nearly always meets a commit in progress, and that is a cache miss with or without the rule. The rule matters only if a whole commit
falls between two rows. On one thread every commit does, because it runs while the reader is preempted. The test detected the bug in 100 of 100 runs.

**Two of the ten prove little.** A snapshot's installation drains twice, so its planted bug removes both drains. A gateway that takes the result of an abandoned frame got no test: by reading, that result is
either the recorded one or becomes an unknown outcome.

**Cost.** The 22 bugs of `TestDataPathTestsDetectMutations` take about 6.5 minutes of CPU time, nearly all for their builds.
