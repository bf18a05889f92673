# The seeded simulation

## Problem

A fault run on real processes takes real time and covers a few dozen faults. The failures that matter need three or
four faults in one order within a second, so they need thousands of runs, and a power loss that really drops unsynced writes.

## Choice

`internal/testing/sim` runs the real storage nodes, controller, gateways and SDK in one `testing/synctest` bubble, on `simnet` and
Pebble's crashable `MemFS`. A seed draws a cluster and 20 virtual seconds of overlapping faults. After they end, the cluster
must be fully replicated within 30 virtual seconds and acknowledge writes; then the history, the replica checksums and the
goroutines are checked. A seed costs about 1 CPU-second.

- **Not deterministic.** A seed fixes the shape, the schedule and the workload, but not goroutine scheduling, map order,
  node IDs or the product's jitter. Determinism would need a single-threaded product or a patched runtime, and Pebble has
  goroutines of its own. Three seeds with a slow recovery were rerun once each and none was slow again. So logs go to a
  file as they are written, and a finding becomes a scripted test (`regression_test.go`, `kv/store_test.go`).
- **One process per seed** in a campaign. A panic or a frozen clock then costs one seed.
- **A random subset of the fault kinds per seed**, so that some seeds repeat a few kinds often.
- **Self-repair is checked too.** A quarantine without an injected corruption, or a checksum mismatch, fails the seed
  although the cluster heals it. That check found number 9 below.
- **A kill keeps the same file system** and fails the old process's syncs. A clone with 100% survival would make unsynced
  writes durable, and hide the case of a kill followed by a power loss.
- **A pause holds only the node's bytes.** Its timers keep running, because a bubble cannot stop one process's goroutines.
  `kvbench run faults` covers `SIGSTOP`.

## What it found

Rates are from the campaign that first showed the failure. Fixes 3, 5 and 10 to 12 have no scripted test.

| # | Seeds | Failure | Cause | Fix |
| --- | --- | --- | --- | --- |
| 1 | 3 of 448 | A key expired early | With two live voters, replicated time follows the slower clock. A TTL started there and ended when time caught up | Refuse TTL writes while the two differ by over 500 ms |
| 2 | 12 of 448, 2 of 900 | A node could not start after one damaged byte | Pebble takes a damaged manifest record for a torn tail, then misses a table. Its options file has no checksum | A missing file is corruption. Delete the options file before `Open` |
| 3 | 2 of 900 | Busy loop until `Close` | Pebble's statistics job rereads a corrupt table at once | Pace and fail reads after a failure |
| 4 | 1 of 448 | A shard waited for a voter that had been demoted | A commit index was written only with the next record, which an idle shard never has | Persist it when a configuration applies |
| 5 | 1 of 1,500 | Busy loop, 750 MB of log | `Fatalf` returns here, so Pebble retries an empty flush against a failed manifest | Pace the retries |
| 6 | 2 of 448 | No leader, with every node up, for good | See below | Ask for the floor again |
| 7 | 1 of 2,000 | `Open` never returned on a full disk | It flushes after replaying the empty write-ahead log, and waits for that flush | Delete that log before `Open` |
| 8 | 4 of 1,500 | Repair took 20 s | A snapshot chunk waited out its timeout for a receiver that had lost power | Reset the connection at a new incarnation |
| 9 | 3 of 2,200 | A power loss destroyed a node's data, and a shard could then wait for good | Pebble syncs its directory once for a new manifest and its marker; only the marker survived | Sync the directory in between |
| 10 | 1 of 1,500 | No leader for 8 s | A new leader applied its own demotion and stepped down; followers trusted its live node | Followers forget a leader that a change demotes |
| 11 | 1 of 82 | Panic | Pebble panics if its directory sync fails. The harness caused this one, but a failed store rejected every sync too | Let syncs through after a failure |
| 12 | 1 of 870 | Panic | After a failed manifest write, a second ingestion split the same file | Start no ingestion after a failure |
| 13 | 1 of 117, with corruption 12 times as likely | Panic on two equal internal keys | A manifest's first record has the tables but no sequence number. With the second one damaged, the store opened empty and its old keys reappeared | A table ahead of the sequence number is corruption |

**The unreachable floor (6).** A leader holds an uncommitted entry. A follower restarts and takes its floor from it. The
leader then returns with an older disk, and every replica inherits a floor that no log reaches. Only one disk lost data,
so the shard has to recover. Options:

- Never inherit a floor. This alone does not help the first follower.
- Lower the floor to the committed position after a timeout. Unsafe: the follower may be the one with the old disk, and
  the entry may be committed without the responder knowing.
- Chosen: after 3 s below the floor with every voter live and no leader, recover again from the responders' own logs. That
  equals a restart, which is allowed at any time. Positions known to be committed are still inherited, so a shard that
  lost those to two rollbacks waits instead of serving without them. With this step added, a copy of the model in
  `test/model` had no safety or progress violation in 240,000 random walks with one unrepaired loss.

**TTLs (1).** Starting a TTL at the faster clock never expires a key early, but a clock that is 48 hours ahead keeps it for
48 hours. Breaking the tie with a dead voter's last clock lets two successive faults move time forward for good. A refusal
costs only time, and needs both a dead voter and a wrong clock.

## Wrong guesses

- Delaying Pebble's syncs was expected to freeze virtual time, so the first 8,500 seeds delayed only the other files.
  Pebble releases its mutex around them and serializes ingestions on a channel. The freezes that did occur were the busy
  loops above.
- The first fix for 3 delayed every read of a failed store. An ingestion reads under Pebble's mutex, so 3 of 4,800 seeds
  froze. Reads are now delayed only after corruption.
- The first schedule left the fault assumption in two ways. It wiped a disk with latent corruption seconds later, when
  another voter had been demoted or the new identity had become a voter; the wipe now comes before any demotion can.
  And it stepped a second clock 18 ms after correcting the first, while peers still held the first one's reading, which
  moved replicated time an hour ahead. A reading can last 2.25 s, so a clock counts as wrong for that long.
- That narrower corruption fault tested almost nothing. It also ended when the node's report failed, and the first report
  always failed, on the connection to the previous process: the disk was wiped within 10 ms in all but 2 of about 120 faults.
  With that failure ignored, 125 of 232 faults last their whole duration, and the first 117 seeds found number 13.

## Result

Seeds 1 to 2,400 at commit 6152d5e took 165 s in 12 processes on a shared machine, 0.89 CPU-seconds each. They checked 5.2
million operations across 47,194 elections, 21,898 snapshots and 12,799 added learners. Full replication returned in 0.21
virtual seconds at the median, 2.2 s at p99 and 6.1 s at most.

2,398 seeds passed. In the other two the checker reached its limit of 2 million states, which fails the seed as undecided.
Both saved histories, and three like them from an earlier campaign, are linearizable with a limit of 30 million, in 5 to 50 s.
This began when `isolated_leader_with_clients` was added, whose short-lived clients leave many writes open at once.
