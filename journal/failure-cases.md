# Storage failure cases

## Problem

Other replicated stores have published failures that random fault schedules reach rarely: a confirmation reused for a later
read, a learner that does not know of its promotion, truncation during a snapshot. Each is now a scripted test in
`internal/testing/sim/cases_*_test.go`, on the real code in virtual time. A filter on the nodes' frames drops, duplicates or reacts to
single messages, so a fault lands on the exact protocol step.

The nine published cases passed as first written, once the scenarios reached their preconditions. Four gaps that were suspected
from reading the code were all real. Each test failed before its fix.

## Can the tests fail?

Sixteen bugs were planted with `go test -overlay`, such as joining a confirmation that is in flight, serving before the first
commit, a learner that refuses to vote, the highest clock as the time, and no fsync. Fourteen were caught at once. Two showed weak tests:

- Ignoring the log retention hint. The 100 small snapshots each finish before a truncation, so a slow single snapshot got its own
  test. That one missed the bug too at first: a replica within 1,024 entries reports itself caught up although it needs a second
  snapshot. Both tests now wait for equal checksums.
- Ignoring Pebble's write stall. Sequential large writes were refused before one could block, so the test now sends a burst.

## A follower with a slow disk stopped writes

Leaders refused writes while any live follower reported write pressure. With 2 s per table sync on one follower, write 24 of 200
was refused, and the shard ran at that disk's speed.

- Considered: ignoring follower pressure. The follower would reach a write stall and block its Raft workers, and a real overload
  would have no back-pressure.
- Considered: demoting the follower. That costs a voter for lag, and starts moves during an overload.
- Chosen: refuse only if the voters without pressure are no quorum, and withhold entries from the rest, as for a full disk. All
  200 writes succeed; two slow followers still cause refusals. The cost is that the shard's third copy lags, and may need a snapshot.

## A leader with a stalled Pebble kept its shards

Only the Raft log's fsync was watched. Two different states needed a fix.

- With sequential writes the node stops at 4 memtables, because it refuses writes. It never reaches the stall at 6, so no stall
  detector can fire. Pressure now accumulates; after 0.5 s the leader transfers its shards to voters that are not slow, and the
  controller gives it none until it has had 10 s without pressure. Accumulating matters because refusals end the pressure of a
  disk that is merely slow. In a general overload every node is slow, so no transfer has a target.
- A burst that was admitted before the pressure reaches the stall, and the blocked worker cannot transfer anything. A write stall
  of over 1 s now counts as a stalled disk, and the peers elect. Detecting that every worker is blocked is not enough, since one
  blocked worker stops its shard.

## A restart after a failed fsync trusted the page cache

Linux marks the pages of a failed fsync clean. After a restart without a reboot they are readable, and the fsync at start succeeds
without writing them. With a page cache model, 4,192 bytes of the log and 772 bytes of Pebble's manifest stayed off the disk while
the node built on them. A later power loss would cut the log at that hole, discarding acknowledged entries after it.

- Considered: `posix_fadvise(DONTNEED)` or `O_DIRECT` reads. Both are specific to Linux, the first is advisory, and neither is in `vfs.FS`.
- Considered: a marker file that forces a rebuild. The failing disk may not take the marker, and two such nodes would lose a shard.
- Chosen: write the last log segment and the manifests again, in place, before syncing them. The bytes are identical, so a torn
  write is harmless. It adds at most one segment of writes to a start. Sealed segments and tables need nothing, because they are
  referenced only after a successful fsync.

Wrong guess: that `pebble.Open` writes a new manifest. It does so only at the first later edit, and deletes obsolete tables before that.

## Snapshots did not yield

A node is congested for 1 s after its queue delay exceeds 5 ms, an fsync exceeds 50 ms, or it has write pressure. Heartbeats carry
the flag, and a chunk uses a limiter with an eighth of the rate if either end is congested. The thresholds are not tuned on hardware.

- The limiter's burst was 16 MiB: 2 MiB at 2 MiB/s took 0.27 s. It is now 100 ms of the rate.
- Tried: passing both limiters in turn. The waits add up, and 2 MiB at a minimum of 256 KiB/s took 10.3 s. A chunk now passes one.
