# Raft log: segment files instead of Pebble

## Problem

Every write waits for the Raft log's sync on two replicas, and a user action waits for its slowest write. The starting
design kept the log in the node's Pebble. A Raft log is appended, almost never read and deleted from the front, so an LSM
sorts and rewrites data that is about to be deleted, and its write stalls block every log on the disk.

All figures are from a 32-core AMD EPYC virtual machine with ext4 without a journal. The machine was shared with
unrelated builds and tests, so the tails are noisy. The runs are short.

## Segment files against Pebble

`go test -run '^$' -bench Append -benchtime 500000x`: 48 logs with one 1,000-byte entry in flight each, the hard state
in the same atomic write, 128 MiB retained. Pebble 2.1.7 has 64 MiB memtables, no compression, its own group commit, and
truncates by range deletion. Runs alternated in this order, at a load average of about 5.

| Run | Store | Entries/s | CPU per entry | p50 | p99 | p99.9 | Bytes written per entry |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | Segments | 97,000 | 12.4 µs | 437 µs | 1.3 ms | 2.6 ms | 1,308 |
| 1 | Pebble | 36,000 | 59.5 µs | 1,068 µs | 5.2 ms | 9.2 ms | 3,417 |
| 2 | Segments | 70,000 | 15.9 µs | 504 µs | 3.2 ms | 6.3 ms | 1,305 |
| 2 | Pebble | 48,000 | 50.0 µs | 935 µs | 2.5 ms | 5.4 ms | 3,343 |
| 3 | Segments | 87,000 | 14.3 µs | 472 µs | 1.5 ms | 3.2 ms | 1,307 |
| 3 | Pebble | 41,000 | 55.3 µs | 1,076 µs | 3.3 ms | 5.5 ms | 3,376 |

Segments took a quarter of the CPU, half the median latency and 40% of the bytes. Pebble had the better tail in run 2.
CPU is that of the whole process, including one goroutine wake-up per entry in the generator. Bytes are those passed to
write calls, not device blocks. The segment figure includes zero fill for the first 128 MiB: a run of 2,000,000 entries
wrote 1,097 bytes per entry (at a load average near 28, with a p50 of 530 µs and a p99 of 6.8 ms).

The choice is segment files. The price is a file format and a recovery procedure of our own.

## Making fdatasync cheap

A first standalone program timed 200 writes with `fdatasync`, three times. Range of the medians, in µs:

| File preparation | 1 KiB | 64 KiB |
| --- | --- | --- |
| None: each write extends the file | 320–558 | 606–1,022 |
| `fallocate` with `KEEP_SIZE` (`vfs.File.Preallocate`) | 414–601 | 533–645 |
| `fallocate` that sets the size | 198–435 | 514–651 |
| Zero-filled in 1 MiB writes | 182–268 | 204–249 |
| Zero-filled in 4 KiB writes | 180–221 | 299–631 |
| Recycled, in the page cache | 113–329 | 204–248 |
| Recycled, evicted from the page cache | 135–231 | 365–486 |

Preallocation, the obvious first choice, gains little or nothing: the sync still has to write a new size or convert an
unwritten extent. Only overwriting written blocks is cheap. So dropped segments are recycled, and until the first one is
dropped, a write of up to 64 KiB that extends the file is followed by 256 KiB of zeros. Each gain by itself
(`-bench Sync -benchtime 1000x`, three runs, µs):

| Mode | p50 | p99 |
| --- | --- | --- |
| Append | 256–285 | 773–900 |
| Preallocate | 259–283 | 605–915 |
| Inline zero fill | 159–186 | 409–686 |
| Recycle | 145–178 | 447–573 |

Zero-filling whole segments in the background was not built: every node would write 64 MiB at start, even an idle one,
and inline fill is already close to recycling. [write-path.md](write-path.md#direct-writes) has `O_DIRECT`.

## Decisions made without measurement

- **No truncation records.** Each record names the entry before its first one, and each segment opens with a checkpoint,
  so any run of consecutive segments replays by itself. A truncation record would be at the end of the log, which is the
  part that recovery discards after damage.
- **A new segment at every start.** `vfs.File` cannot truncate, and overwriting a torn tail could make a later frame of
  the torn write valid again. The new header records where the previous segment ends.
- **A random salt per segment**, not the sequence number. Sequence numbers repeat after segments are discarded, and a
  client could store a value that imitates a frame with a predictable number, for a recycled file to expose later.
- **Relocation in pieces.** Rewriting a stuck shard's unapplied suffix as an ordinary append would keep replay trivial,
  but it must be one record of unbounded size: a crash between two pieces would cut off durable entries. Relocation
  records of 1 MiB replace nothing, and recovery joins them.
- **Relocation is paced by new writes.** With more than `RetainBytes` unapplied, dropping a segment frees nothing, and an
  unpaced loop would copy the backlog forever.
- **The flushed index is remembered.** Flushing the state machine for every dropped segment would force 16 memtable
  flushes per GiB of log instead of one.

## What the tests missed

The model test passed 10,000 random histories with power losses. Then 11 safeguards were removed one at a time, and 5
removals failed no test. Four guard narrow interleavings that the model did not reach: the sync before a segment is
dropped, persisting `Commit` at truncation, an overwrite during a relocation, and eviction of an unwritten replacement.
Each now has a deterministic test that fails without the safeguard. The fifth was a wrong guess: replay clipped relocated
copies at every overwrite, but it never uses a copy above the base, which only decreases. That code is gone.

## Open

- Recovery from a cold page cache is in [restart.md](restart.md).
- After a failed `fsync`, Linux can keep pages in the cache that never reached the disk. A restart without a reboot
  accepts them, and the loss appears later as a corrupt record.

## What the caller must do

Call `SetApplied` for every log after `Open`, and afterwards only with an index that raft knows to be applied: raft panics if an entry above its applied
index is compacted. The index takes 8 bytes of memory per retained entry. `Append` never blocks, so the caller bounds the queue.

Every recovered log has `FirstIndex-1 <= Commit <= LastIndex`, and the caller must reconcile it with the state machine:

- `Commit` can be below the applied index, because a change of `Commit` alone is written with the next record.
- After damage a log can end below the applied index, or be absent.
- If damage removed relocated entries, or the oldest segment was deleted, a log can start above the applied index and
  needs a snapshot. If the missing entries were not known to be committed, it is empty and keeps its term and vote.

Recovery of 1 GiB from the page cache took 1.3–1.5 s with 100-byte entries, and 0.5–0.8 s with 1 KB entries (`-bench Open -benchtime 1x`, three runs).
