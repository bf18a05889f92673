# A node with many replicas exceeded its memory bound while it caught up

- **Found by** the model-run test of replication. A node with 128 replicas that had missed 970 MB of writes peaked at 1,027 to 1,314 MiB; its bound was 704.
- **Cause:** Raft's flow control allows 8 MiB in flight per shard, and an inbox was bounded only by its number of messages.
- **Fix:** the entries in all inboxes of a node share a limit of 48 MiB. An append that does not fit is dropped, and Raft sends it again. Messages without
  entries always pass, and inboxes of up to 256 KiB have 16 MiB more, so the shards that are current keep committing.
- **Rejected:** a budget per peer on the leaders. Its sum grows with the number of nodes, and older leaders would not observe it.
- **Test:** `replica.TestInboxesOfAllReplicasShareOneLimit`.
- **Cost:** dropped appends are sent twice. In one run each on 4 shared cores, the node peaked at 528 MiB instead of 1,069, and was replicated after 11.9 s instead of 10.5.
