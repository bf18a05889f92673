# The row cache

## Problem

In the first profile of `steady`, Pebble seeks were 30% of a storage node's CPU, although every block was cached. One seek
visits each memtable and level.

## Options

| Option | Verdict |
| --- | --- |
| Sorted seeks on one iterator, with Bloom filters | Already in the baseline: 3.1 to 6.0 µs per get |
| A Go map or a heap-based cache library | Millions of pointers for the collector to scan. Not built |
| A cache of whole partitions | Would serve scans and keep a user's rows adjacent in memory, but needs a rule for large partitions. Not built |
| Rows in `fastcache`, outside the heap | Chosen at first, with a third of the cache budget |

## Consistency

The cache must not let a read go backwards, also across two keys of one atomic batch or between a get and a scan. A commit
makes the epoch of each touched stripe odd, commits to Pebble, updates the cached rows and makes the epoch even. Reads bypass an
odd stripe, and a miss fills the cache only if the epoch is still the one seen before its iterator opened. A large range delete
replaces the stripe's key prefix, because entries cannot be listed.

## Result

Much less than expected. A hit was expected to cost 0.3 µs. In the profile of a loaded 8-vCPU VM it cost about 2 µs: three
dependent memory accesses (bucket, map, chunk), each a cache and TLB miss under nested paging. Reads were 22% of that node's
CPU (the 30% above is from another machine). In saturated `chat` runs of 6 s, with a cold cache, actions/s were 695, 650 and 762 without it and 669, 688 and 783
with it, which is inside the noise. Transparent huge pages in the guest gained about 5%.

The lesson is that locality matters more than the number of instructions, so the partition cache is the next thing to try.

## Whole partitions

A request that misses with three or more gets of one partition reads all of it, up to 32 rows and 16 KiB per get, into three arrays
without pointers. Later gets are a binary search, absent keys need no entry, and values are not copied. Commits update it in place
under the same epochs. A partition that is too large leaves a marker, so that it is not read again for as few gets.

With a warm cache, reads fell from 18% to 12% of a storage node's CPU. Saturated `chat` on 12 shared cores went from 345,000 to 363,000 calls/s
in one pair of runs. That is again less than expected: the first access to each partition still misses the processor's caches several times.
The larger gain should be on cold data, where an action makes a few sequential reads instead of 250 seeks; it was not measured.

## A table instead of fastcache

On `flat`, `fastcache` was 15% of a storage node. A lookup went through a lock, shared statistics counters, a Go map and a chunk outside the heap's huge pages, and
an update repeated that and appended a new entry. The replacement has 150 lines: an index with eight slots per cache line in front of a ring of entries, which are
overwritten in place when the value fits. Lookups fell from 12–14% of the node to 7–8% ([apply-cost.md](apply-cost.md) has the runs).

The ring is on the Go heap, so it counts towards the collector's headroom: up to a twelfth of the cache size in additional memory. It holds no pointers.

## Scans

A scan's first page now leaves the key range that it passed in the partition cache. "The newest 20" records a range that is open at the top, so appends keep it current. A page
from the cache copies no value. The range is dropped once writes have quadrupled it, or a conversation that nobody reads would be maintained for good.

On `chat`, scans fell from 7.7% of a node to 1.6%, but reads as a whole only from 13–16% to 10–11%, because gets became slower. The cause of that was not established.
A page with a value above 32 KiB, or one that stops inside a run of deleted keys, is not recorded.

## One lookup per partition, and prefetches

A cached get still took 0.7 µs: a lock, a Go map and a binary search over two arrays, nearly each step a cache miss. Now a stripe lists its own partitions, a run of gets finds its partition once, and a hash index leads to a record
that has the key beside the value. The gets of a request prefetch their slots, then their records, so the misses overlap. [apply-cost.md](apply-cost.md#the-second-round) has the method.

| Cached reads, µs per call | Before | After |
| --- | --- | --- |
| `chat` | 0.90, 0.89, 0.82 | 0.60, 0.52, 0.55 |
| `flat` | 0.89, 0.93, 0.90 | 0.72, 0.63, 0.61 |

The guess was 0.2. A fifth to a third of what remains is in the prefetch instructions themselves, which probably wait for page walks. Go's nil check of a pointer to an array reads its first byte, which was one more miss per lookup.

**Writes.** The first write to a loaded partition used to copy all of it. The first replacement gave each written row its own allocation ("kv/cache: index partitions by hash, look them up once per run of gets, and prefetch rows"). That made
77,000 objects and doubled the collector's time, from 0.06 to 0.12 µs per call. "kv/cache: append a partition's writes to a few chunks, so that collections mark few objects" replaces it, and with the keys and links inside the partition the time is 0.05 to 0.08 again.
The cache is not most of a collection: `flat` caches no partition, and still marks for about 7 ms of CPU.

Three changes were not measured by themselves:

- A partition keeps values of up to 128 KiB instead of 32. One larger value used to make every scan over it a miss.
- The row table allocates pages. Growing its rings by copying was 6% of applying in a node's first seconds.
- Partitions use the memory that the row table has not allocated. With 4,000 users they were being evicted while three quarters of that table were empty.
