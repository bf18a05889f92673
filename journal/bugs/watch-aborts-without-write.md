# A transaction aborted although nobody wrote its watched key

**How it showed.** With 600 clients that each watched a key of their own and committed 63 s later, all 400 transactions whose key was untouched aborted.
`WATCH` of a hash with more than 131,072 fields failed.

**Cause.** The shard's state had a list of at most 256 watches, each for 60 s. A missing watch has to count as a write.

**Options.** For a key that is created and deleted again, a replica must remember either the watch or the write, so no state of a fixed size is exact.

| Option | Result |
| --- | --- |
| A longer list | The state is written with every batch, and each put searches the list |
| A table of the last write per hash slot | Writes of other keys abort the transaction, in a busy shard nearly always |
| A tombstone per deleted or expired key | Every delete costs a write, and the tombstones need a lifetime too |
| A row per watched key | Chosen. It uses the auxiliary rows of [hash headers](../hash-expiry.md), and snapshots, splits and the sweep treat it like any row |

**Fix.** All watchers of a key share one row, which the key's first write deletes. A row that nobody writes expires after 24 hours, like the request record of
its `WATCH`, so watches at most double what that command already stored. The sidecar renews the watches of an open connection every hour. A stamp counts at most 65,536
rows, and deletes end the watch, so a hash of any size can be watched. In the run above, none of the 400 aborts now, and all 200 whose key was set and deleted do.

The test of the renewal also showed that `RESET` outside a transaction kept the connection's watches. It now ends them, as in Redis.

**Tests.** `kv.TestOnlyAWriteOrAnExpiryEndsAWatch`, `kv.TestWatchOfLargeHashNoticesDeletionOfLastField`, `resp.TestWatchIsRenewedUntilItEnds`.

**Cost.** While a namespace has had a `WATCH` in a shard within 24 hours, each write there looks up one more row, as a conditional put does. For a new key alone in its batch, a put takes
about 10 µs instead of 2.5 µs. Other namespaces pay nothing, unless their IDs are equal modulo 64. The lookup first used `pebble.DB.Get`, which ignores the Bloom
filters of the last level and so read a block for each absent row. A field past the first 65,536 that expires by a TTL of its own does not abort a transaction.
