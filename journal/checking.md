# Checking client histories

## Problem

One checker has to decide a history of a million operations from real processes, and thousands of histories of about
2,000 operations from the simulation. Linearizability checking is exponential in the concurrent operations, and faults
create the worst input for it: a write that times out stays concurrent with everything after it. A check that gives up
proves nothing, and neither does a check that cannot fail.

## The checker

The alternatives in this table were rejected by reasoning about porcupine's search, and were not built.

| Question | Choice | Alternative and its cost |
| --- | --- | --- |
| Unit of checking | A partition of six keys | Per key is smaller, but cannot see a torn scan page, range delete or atomic batch |
| Unknown outcomes | Resolve each by ID after the faults. A fenced write is dropped, and an executed one gets its result | An operation that may or may not apply doubles the search until the history ends |
| Retries and lookups | One model step per request ID: from the first attempt that was not refused, or the last lookup that found nothing, to the first final answer | Request records in the model's state make every state as large as the history |
| Order of writes | Writes that create a version are tried only in version order | Otherwise each long interval is tried at every position |
| Size | A partition is replaced after 400 operations, and admits 8 at once | Closed-loop clients accumulate on an unavailable shard, and the search is exponential in their operations |
| TTL | A row has an expiry window, and expires when an operation first shows it absent | Expiry as an operation of its own is simpler, but adds dozens of concurrent operations |
| Giving up | After 2,000,000 states, reported as a violation | A timeout depends on the machine, and never fires in a `synctest` bubble |
| Timestamps | Elapsed time, forced to increase | Under a virtual clock consecutive operations have equal times, and would count as concurrent |

The version order assumes one counter per partition, which is stricter than the public guarantee per key.

| History | Operations | Time of `Check` |
| --- | --- | --- |
| 16 clients, a power loss every 1.1 s | 13,540 | 22 ms on 5 threads |
| 96 clients, the same faults | 1,048,123 | 7.4 s on 3 threads |

The second run peaked at 2.7 GiB, the simulated cluster and its disks included. To repeat it:
`go test ./internal/testing/history -run Recorded -v -timeout 30m -operation-count 1000000 -client-count 96`.

What it does not check:

- Expiry times within `ClockSlack` (1 s). In a run with clock faults a late expiry is checked only by the final read, since
  two live replicas whose clocks disagree have to take the earlier one.
- The expiry of request IDs after 24 hours, and the HTTP API.
- The continuation of a scan after a short page, because the SDK's cursor is opaque.

## Late resolutions

A run on real processes with power losses and a very slow disk recorded 804,742 operations from 96 clients, and left two
partitions undecided. The limit of 8 operations in flight does not bound the search: a write with an unknown outcome frees
its slot, but stays concurrent until it is resolved. Each of the two partitions had about 40 steps longer than 10 s. Version
order fixes most of them. The rest were 2 range deletes, and 10 or 16 steps that wrote nothing. After one wrong choice the
search tried every subset of the concurrent read-only steps before it backtracked.

Now an enabled step whose result proves that it wrote nothing (a read, a failed write, a delete of an absent key) is the only
step tried, if it is possible and expires no row. `frontier.go` has the proof that no valid order is lost.

| Partition | Steps | States without the reduction | With it |
| --- | --- | --- | --- |
| 1266 | 410 | 425,301 | 874 |
| 1270 | 397 | over 2,000,000 | 15,934, the most of any partition |
| 1277 | 408 | over 2,000,000 | 1,133 |

The whole history is valid: 800,832 checked operations and no violation, in 2.3 s on 2 threads.

- **The proof needed a stricter model.** A step could expire a row if its own end was late enough, so a read that lasted a
  minute excused an early expiry for every step ordered after it. The bound is now the earliest end of any unordered step.
  With the old bound the reduced and the plain search disagree at seed 713 of the differential test.
- **"Changes nothing here" is not enough.** A range delete of an empty range may be needed later, and a read that expires a
  row may have to follow one that saw it. Forcing either fails the differential test, at seeds 99 and 10.
- **Not built:** tightening intervals by versions, since the largest search now uses under 1% of the limit. Concurrent range
  deletes remain exponential, and 40 of them are still reported as undecided.

## Planted bugs

`make test-mutations` builds the simulation once per bug with `go test -overlay`. A bug counts as detected only if the
checker names the expected promise and the same seed does not without the bug. Panics and failures to recover do not count.
A seed does not fix goroutine scheduling, so these figures vary between runs.

| Bug | Promise | Independent faults only | First seed now | Seeds of 100 now |
| --- | --- | --- | --- | --- |
| Acknowledge before fsync | durability | 0 of 42 | 5 | 36 |
| Omit the fsync | durability | 5 of 42 | 3 | 44 |
| Read without confirming leadership | linearizability | 3 of 42, later 1 of 100 | 8 | 11 |
| Skip the request record | at most once | 42 of 42 | 1 | 99 |
| Vote below the floor | durability | 0 of 42 | 4 | 22 |
| Ignore the floor | durability | not counted | 4 | 26 |
| Refuse after proposing | refused never applied | 0 of 32 | 2 | 6 |
| The SDK reports a refusal after a lost frame | refused never applied | 0 of 32 | 2 | 6 |
| Resolve without a fence | lookup | not counted | 1 | 98 |
| Expire by the leader's own clock | TTL | 1 of 32 | 20 | 8 |
| Read before a write of the same batch | batch order | not counted | 1 | 100 |
| Apply part of an atomic batch | linearizability | not counted | 1 | 98 |

The test allows 300 seeds per bug, so a rate of 6% misses once in 10^8 runs. It takes 129 s on 8 cores.

The wrong guess was that 23 kinds of overlapping random fault would find the classic bugs. They missed three of the five
that matter most, because the system has a second defense against each:

- **An early acknowledgement** is masked by the floor: a node that lost its unsynced entries gets them back from the
  others. It shows only if a majority loses power within one sync. Stalling every disk first widens that from a few
  milliseconds to hundreds.
- **A vote below the floor** needs a lagging candidate, a rolled-back voter, and a former leader that answers the floor
  query without replicating. That is now one compound fault.
- **A refusal after the proposal** is corrected by the SDK's retry, which finds the request record. Every other simulated
  client now makes one attempt, as a plain HTTP client does. The SDK's own variant needs every gateway to crash with
  responses undelivered, because failover is not limited by the attempt count.
- **A stale read** was rare, probably because closed-loop clients spend the deposed leader's last second waiting for their
  first write to it. One fault now starts short-lived clients on both sides of the partition.

The compound faults are in `internal/testing/sim/faults_compound.go`, and are part of every campaign.

## A bug found on the way

One seed failed to recover in 10 of 48 runs, with no bug planted. A restarted leader had an uncommitted entry that added a
learner, and sent that learner a floor query. The query created the replica. The entry was then overwritten, so no
descriptor could prove the replica's removal, and the shard was reported as under-replicated for good. Recovery now asks only
the voters of uncommitted descriptors: 0 failures in 48 runs. `TestUncommittedLearnerGetsNoReplica` reproduces it.
