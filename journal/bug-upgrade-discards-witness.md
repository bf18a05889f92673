# An upgrade discarded the witness

**Found by** the model-run test of the store. It was a cost of [the witness's second layout](bug-restart-after-slow-fsync.md).

**Symptom.** A node of bddeed1 was stopped for its upgrade, and another died. The upgraded node waited for the dead one, so no shard served.

**Cause.** Memory of the first layout was initialized again.

**Fix.** It is converted in place, with its ID and generation. An old record's position becomes the synced one, which is the rule of bddeed1.
A process that is killed during the conversion leaves no witness, which costs time and no promise.

**What remains.** bddeed1 does not know the second layout, so the restart that rolls a node back needs both other voters.

**Test.** `TestOpenKeepsRecordsOfFirstLayout`.

**Cost.** None after the first start.
