# A restart beside a voter of 8f21311 waits for both other voters

**Found by** the model-run test of the operator's tools. **Only the document was wrong.**

**How it showed.** During an upgrade from 8f21311, one node was dead and an upgraded one restarted. Its shards served nothing until the dead one returned.

**Cause.** The third voter must confirm that no process without the witness has asked it for the replica's floor. A process of 8f21311 records no such thing,
so its answer cannot exclude an older copy of the disk. bddeed1 has the same rule.

**Fix.** None is possible in this release: the missing fact is in the old process. The table in guarantees.md names the case.

**Test.** None, since no code changed.

**Cost.** None.
