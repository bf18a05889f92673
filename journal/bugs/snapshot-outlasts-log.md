# A snapshot that outlasted the log was sent again for ever

**Found by** reading, after the learner's timeout stopped ending long transfers. The simulation reproduced it.

**Symptom.** Under steady writes, a follower installed a snapshot, found the following entries truncated, and needed the next one.

**Causes.** All shards share one log, and a hint for a follower held only up to 4 GiB. At the documented sizing a transfer takes 40 minutes, so 2 MB/s of writes on the
node pass that. The hint also named the index of Raft's request, not that of the snapshot, so a wait for a transfer slot could void it. And Raft continues from that
earlier index, so it asked for another snapshot even if the log continued the installed one.

**Fix.** The leader pins the entries after the snapshot's own index. Above 4 GiB truncation relocates them, so the log grows only with the shards in transfer. The pin follows the
follower until it has caught up, stalls for a minute or has doubled its lag. The first request after an installed snapshot is finished without a transfer if the log continues that snapshot.

**Rejected.** Keeping whole segments: the files and the index in memory would grow with the writes of all shards.

**What remains.** A follower that is slower than its shard's writes cannot catch up by any means, and a leader with less than two reserves free keeps no pin. The status then gives the
number of the repeated snapshot and both causes.

**Tests.** `sim.TestSnapshotThatOutlastsTheLogIsSentOnce`, `TestStatusNamesARepeatedSnapshot`, `raftlog.TestPinOutlastsTheGrowthOfOtherLogs`, `TestPinYieldsToTheDiskLimit`, and pins in the log's model test.

**Cost.** Above 4 GiB of log, relocation at most doubles the log's writes during a transfer. Not measured.
