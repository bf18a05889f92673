# SCAN omitted a key that changed between two pages

**Found by** the model-run test of the Redis protocol.

**How it showed.** Of 1,000 hashes with one hash tag whose fields were replaced during a scan, 996 or 997 were returned.

**Cause.** A page that ended inside a partition resumed at the next key's first field, so a field that was added before that one was never seen. The same mistake had
two more forms. A page could end among a hash's dead fields. And lists are a second range of rows, read after the first, so a key that changed its type between
two pages moved to the part that had been passed.

**Fix** (`kv/key_range.go`). A position is the start of a key, and holds for both ranges, which advance together. If a page ends among dead fields and the rest of that
key is dead too, the later page reads the key's first part again, in its own snapshot.

A first version set the iterator's bounds for each seek. Pebble then loads its blocks again, and beside values of 1 MiB that the block cache could not hold, one page took
seconds. The seeks now keep the shard's bounds.

**Tests.** `TestKeyListingReturnsKeysThatChangeBetweenPages`, `TestKeyListingRechecksHashAfterPausingAmongItsDeadFields`.

**Cost.** Two more seeks per partition of the namespace. The second pass over a wholly dead hash is not bounded by the page's budget; it costs what `EXISTS` does on that key
after a start. Neither was timed.
