# A leader's reads for a slow follower were bounded only per shard

- **Found by** a model's reading, and reproduced with three nodes and 128 shards. A follower had missed 1 GB of writes, and ran a quarter of the time. Each leader's resident memory grew by 300 to 340 MiB during the catch-up.
- **Cause:** Raft allows 8 MiB in flight per shard, and every shard read its log at once. Only the outbox's 64 MiB and the channel's 256 MiB limited what waited for one peer.
- **Fix** (`peer/catch_up.go`): the shards of a node share 16 reads per peer. Each starts once less than 16 MiB is unsent to that peer, and keeps its slot until Raft has its entries. The leaders then grew by 155 and 170 MiB. These are single runs.
- **Rejected:** a lower limit on the channel, which drops appends that were already read, and those of current shards. A limit for the whole node lets one slow follower delay the others.
- **Remains:** the limit is per peer, and a read holds at least one whole entry. Entries from the log's cache do not wait.
- **Tests:** `peer.TestCatchUpReadsWaitForSlotsAndUnsentMessages`, `peer.TestCatchUpReadWaitsForTheBacklogOfTheConnection` and `sim.TestShardsShareTheCatchUpReadsOfOneFollower`. They fail without the slots or the outbox check, the backlog check, and the call in `replica`, in that order.
- **Cost:** a second follower that needs the same entries waits for the first one's read. The catch-up ended 2.8 s after the follower's last pause, against 5.9 s.
