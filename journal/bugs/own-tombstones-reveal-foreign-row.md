# Pauses among a namespace's own tombstones showed whether a foreign row preceded them

**Found by** a model that read Pebble's `SeekGEWithLimit` for [the slow KEYS](keys-six-times-slower.md). It was shown in the store's tests, and not on a running cluster.

**How it showed.** Pages passed one own key and then a partition with 768 own tombstones. Without a foreign row between the two, 3% ended inside that partition, and with one, 35%.
The caller chooses the start and its own hashes, so it could find a foreign hash by bisection.

**Cause.** A listing seeks up to four times around each hash, and relied on a new random pause for each seek. Pebble skips a seek, or continues from its pause, if the previous operation was a seek
that has covered the key. The cursor leaves a foreign row by a step, so the same tombstones then got other chances of a pause.

**Fix** (`kv/shard_segments.go`). The cursor retains its last position, also a pause or the end, and returns it for every seek that it covers. An own position covers its hash from the start,
however it was reached. So each tombstone has one chance.

**Test.** `TestPausesAmongOwnTombstonesDoNotShowPrecedingForeignRow`.

**What remains,** by reading. A pause at the last tombstone before a live row is dropped, so one chance in 256 depends on whether the next key is live. That changes the probability of a page's end by
about 0.1% at most, the order of [the budget's own effect](late-listing-reveals-hash.md).

**Cost.** None.
