# Concurrent `KEYS` starved each other, with no time limit

**Found by** the model-run test of key listings. It was a regression against bddeed1.

**How it showed.** 64 connections looped over `KEYS` on 20,000 keys. The median took 5 to 7 s against 1.5 s with bddeed1, and the slowest returned only when
the others had stopped.

**Cause.** By reading, the listings of different connections share a request, which gets one page, and the others return their own start. Such pages did not
count toward the limit of `KEYS`.

**Fix.** The SDK sends each listing in a request of its own. That alone would let one sidecar's pages take every request worker, so a storage node reads them outside the workers, on half as many slots (`storage/listing.go`).
The queue is FIFO, and a namespace has at most as many pages at its head as there are slots. Admission ignores the latency of listings, so they shed no other calls. `KEYS` is still refused as overloaded once it has not advanced
for `--timeout`.

| One run each, on four busy cores | Successful `KEYS` | Median | Maximum |
| --- | --- | --- | --- |
| Before; the others were refused | 67 | 2.7 s | 6.1 s |
| After | 185 | 4.9 s | 5.9 s |
| bddeed1 | 564 | 1.4 s | 2.6 s |

**Tests.** `client.TestExecuteIndependentSendsEachKeyListingInItsOwnFrame`, `storage.TestListingsOfOneNamespaceDoNotStarveAnother`, `resp.TestKeysIsRefusedAfterTimeoutWithoutProgress`.

**Cost.** Listings get at most half of a node's CPUs, or two. With [the seeks per partition](scan-misses-changing-key.md), their throughput is a third of that of bddeed1. A sidecar of an earlier release still merges
listings with other reads, which then wait in the same queue.
