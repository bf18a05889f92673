# Redis connections kept the keys of their unresolved writes without a common bound

- **Found by** reading. With partition ordering, each connection could keep 8,192 keys of 1 KiB after an outage, also while idle.
- **Cause:** the only limit was a count per connection, and an emptied map kept its size.
- **Fix:** the sidecar counts those bytes. Past 16 MiB in all, a connection with more than 16 KiB resolves its writes before any further command, and no connection
  has more than 256 KiB of concurrent actions, whose writes could all become unresolved. An empty set frees its map.
- **Rejected:** charging the pool for requests. Idle connections would keep it full, and others' large commands refused, long after the outage.
- **Test:** `resp.TestUnresolvedWritesOfAllConnectionsShareOneLimit`.
- **Cost:** past the limit, such a connection gets `UNAVAILABLE` for all partitions until its writes can be resolved.
