# A leader that was killed during a slow fsync waited for a dead node

**Found by** the model-run test of replication.

**Symptom.** With fsyncs of 300 ms, a leader was killed, a second node died, and the first restarted on the same machine. Its shards stayed down,
although the running voter had every committed entry.

**Cause.** The followers committed entries that the leader had not written yet. The witness had one position for both the synced and the committed entry,
so the restarted replica took its disk for an older copy.

**Fix.** The witness keeps the two positions apart. A disk with the synced entry and term has every vote and acknowledgement, and the committed position
becomes the floor. The replica carries that position into each new record until its log reaches it, so a second restart neither waits nor trusts the short log.

**Rejected.** Taking the floor without checking the synced entry and term, which elects two leaders in one term. Invalidating the record below that floor, which is
safe, but a second restart would wait again.

**Tests.** `TestLeaderThatLostCommittedEntriesRestartsBesideDeadNode`. `TestLeaderThatLostCommittedEntriesDoesNotTrustItsDisk` required the wait; it requires the floor
instead, over three restarts. `test/mutation` plants a bug in each rule, and `test/model` has both (`skip-witness-of-commit`, `forget-witnessed-commit`).
The model found no violation in its six scopes with witnesses, nor in 500,000 walks each on 3 and 4 nodes.

**Cost.** The witness has another layout, which an upgrade [converts](upgrade-discards-witness.md). The restart that rolls a node back needs both other voters. A record is seven words instead of five; not measured.
