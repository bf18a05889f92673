# Pebble's memory outside the Go heap

## Problem

Without cgo, Pebble's block cache is on the Go heap and lengthens every collection ([pacing.md](pacing.md)). Two workarounds followed: a
limit on the block cache, and prefaulting of the heap for memtables. The limit had two faults of its own:

- It reserved the unused part of the cache at each flush or compaction, from the size of the memtable at that moment. A memtable that
  grew afterwards took the rest, so after a restart the cache could stay empty.
- Pebble makes four cache shards per scheduler slot. At `GOMAXPROCS=34` a shard was smaller than a table's Bloom filter, which was then
  read again for every get.

## Choice

Linux builds use cgo and are linked statically, and both workarounds are deleted. `scripts/build-executables` is the one place with the
flags, so releases, the image, the tests and kvbench run the same build.

| Concern | Decision |
| --- | --- |
| A static glibc loads shared objects to resolve names | The tags `netgo` and `osusergo`. A test fails if `getaddrinfo` is linked |
| Pebble would link the C zstd | The tag `pebblegozstd`. The store uses MinLZ or Snappy, which are Go in every build |
| Each malloc arena reuses only its own free blocks, so several can each grow to the cache's size | One arena. Its lock was not measured on more than 3 cores; jemalloc is the next step if it shows |
| glibc raises its mmap threshold after a free, and `calloc` would then zero a memtable under Pebble's commit mutex | A fixed threshold of 2 MiB |
| Memtables lose the heap's huge pages | `--wrap=calloc` advises them. `GLIBC_TUNABLES` could too, but needs a second `exec`. Not measured separately |
| `pebble.NewCache` takes no shard count | `go:linkname` to the constructor behind it, with a test that fails if it changes. Lowering `GOMAXPROCS` around the call would affect the whole process |
| A filter grows with its table, up to 1 GiB tables in the last level | Tables are at most one memtable, and a shard at least half of one |
| The collector's headroom was up to 256 MiB for any cache | A quarter of the cache, from 32 to 256 MiB |

## Measurements

6 million rows of 50 B, written by the earlier build. Three storage nodes with the default cache, a gateway and the client shared 3 cores
of a busy machine. Each figure is 6 s of uniform random gets after a restart; the builds alternated, twice.

| | Gets/s before | Gets/s after | Peak RSS of a storage node before, MiB | After |
| --- | --- | --- | --- | --- |
| Default `GOMAXPROCS` | 74,800 and 73,500 | 148,200 and 138,600 | 1,056 to 1,217 | 640 to 659 |
| `GOMAXPROCS=34` | 12,300 and 7,900 | 123,700 and 146,000 | 1,080 to 1,203 | 653 to 658 |

The empty cache did not occur in these runs: the earlier build served 60,000 gets/s before the restart. It needs a replay of 16 to
32 MiB, which `TestBlockCacheServesReadsAfterRestart` has.

With `--cache-size 256MiB`, 600,000 puts of 1 KB and then 15 s of gets, one run each, the peak RSS fell from 569 to 581 MiB to 335 to 343 MiB.

An idle gateway has 8 threads in both builds, and 3.7 MiB of anonymous memory against 3.5. Its resident part of the
executable is 19 MiB against 18 for a copied file, but was 27 MiB for the file that the linker had just written.

Moving the policies into `runtimetuning` showed that the sidecar's had no upper bound for `GOGC`, which made the bound 0. A sidecar
therefore ran with `GOGC=0`.

The `teardown` child stays. The block cache now has small pages, which take about 250 ms per GiB to free ([failover.md](failover.md)).
