# Faults on real processes

The simulation runs the real code, but not real sockets, signals, file locks, process exits or the Go scheduler under load.
`kvbench run faults` covers those. It had to need no privileges and put no fault code into `kvgate`.

## Where faults are injected

Only the chosen option was built; the others were rejected on their properties.

| Option | Verdict |
| --- | --- |
| iptables, tc, FUSE, libfaketime | Need root or a mount. Go reads the clock through the vDSO, so a preloaded library has no effect |
| A TCP proxy per node | One proxy cannot tell which loopback process dialed it, so it cannot block one pair of nodes. It does nothing for disks or clocks |
| A build tag or hidden flag in `kvgate` | Fault code in the product, or a second build at run time |
| **kvbench runs the `kvgate` commands itself** | The nodes already take a `Network`, a `vfs.FS` and a wall clock. The product gains two configuration hooks |

The network wrapper acts only on connections that a process dials, which is enough because every connection has one dialer.
Its cost is that dialed connections lose the transport's raw socket path. `failover`, which measures time, runs the real
executable.

## Decisions that keep the check sound

- **A duplicate is a copy of an executed request.** A refusal covers the attempts that its sender knows of. A copy of a refused
  request could apply, and the checker would blame the product. Requests that arrive only late, and are never answered, test
  the fences instead.
- **A lost control response breaks its connection.** TCP cannot lose one frame. Data responses are also dropped alone.
- **Snapshots are held, not slowed.** A drain of this much data takes about half a second, so no fixed delay guarantees that
  the fault lands inside it. The rebalancing after each undrain overlaps the next fault at random stages.
- **A corrupt table is damaged in every block.** One inverted byte may be found minutes later, together with the loss of
  another disk, which is outside the fault assumption.
- **Controller delays are seconds.** With the production 10 s and 2 min, no fault of a short run would reach demotion.

## Product bugs found

| Symptom | Cause | Fix |
| --- | --- | --- |
| `full-disk`: 6 of 12 shards acknowledged no write for 10 s, with "flushing is behind" | Leaders refuse writes while any live follower reports write pressure. A follower with a full disk cannot flush, so its pressure never ends | Ignore a follower whose entries are withheld anyway |
| In the same run, six calls to destroy a removed replica timed out, over and over | Destruction waits for a flush on a Raft worker. With every worker blocked, the node still answered heartbeats and kept its leaderships. The simulation reproduced the outage with one worker | A node whose workers have all been blocked for 1 s reports a stall |
| `lost-responses` during a move took 22 s instead of 2 s, twice | A snapshot transfer whose connection broke kept one of the receiver's 8 slots until a 20 s timeout. The logs had about 900 "8 transfers are in progress" errors | End a transfer with its connection |
| `zone-kill` stopped 3 shards (seed 3) | The other node of a drained node's zone was down for a moment, so the drain put second replicas into other zones | A drain waits for a node in a better zone, up to the replacement delay |
| `zone-kill` stopped 2 shards (seed 4) | A drain promoted the learner that a rebalancing move had just demoted, although its zone already had a voter | The same rule applies to existing learners |

Two gaps were known beforehand: a node that stopped on `ENOSPC` exited instead of reopening, and SIGTERM did not transfer
leaderships. With the transfer, the longest gap in `terminate` is 40 to 124 ms with probes every 25 ms. Its first timeout,
2 s, delayed every stop of a whole cluster by that much, because the stopping nodes passed the leaderships around.

## Wrong guesses in the harness

- A drain does not always need a snapshot: the controller may already be moving all of that node's replicas. The harness now
  drains another node.
- A move's target syncs nothing until its snapshot arrives, so `failed-sync` waited for an exit that the held snapshot prevented.
  Snapshots are now released between a fault's injection and its confirmation.
- Three caught-up voters do not mean that a zone may fail. A repair can put two of them in one zone, and the status does not
  show it. Each fault now requires the controller to have restored three zones per shard.
- Checking the history of a failed run without settling it reported 830 undecided writes, which hid the one real failure. Faults
  are now lifted and the history settled first.

## Measurements

`faults` on 8 CPUs of a busy machine. Seeds 3 to 5 ran one round each. Seeds 1 and 2 preceded the two drain fixes, and seeds 3 and 4
the second of them.

| Seed | Seconds | Faults | Checked operations | Violations | Slowest service resume | Slowest replication restore |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 263 | 117 | 1,102,296 | 0 | 1,181 ms | 2.9 s |
| 2 | 226 | 109 | 1,045,146 | 0 | 1,136 ms | 5.4 s |
| 3 | 101 | 46 | 399,937 | 0 | 1,262 ms | 7.1 s |
| 4 | 102 | 46 | 454,445 | 0 | 1,114 ms | 4.1 s |
| 5 | 98 | 46 | 548,741 | 0 | 1,084 ms | 3.6 s |

`failover` with one round, six runs on an otherwise idle 32-vCPU AMD EPYC VM, at 1,417 to 2,015 actions/s:

| Figure | Runs | Target |
| --- | --- | --- |
| Kill gap | 138, 138, 155, 161, 167, 200 ms | 100 ms, missed |
| Pause gap | 227, 234, 234, 236, 237, 238 ms | 300 ms |
| Unsuccessful actions, in any of the four events | 0 | 0 |

`failover.md` has the profile of the kill gap, and what shortened it.

## A zone check that could not hold

The check for three zones ran while the move's source was still drained. With four nodes, the source can be its zone's only node,
so the short test failed whenever the seed picked it. A drained zone no longer counts, and the zones are checked again after the
undrain. The default scenario has two nodes per zone, so its check is unchanged, and it gains the second one.

## The second campaign

10,000 simulation seeds and 10 `faults` seeds had passed once. Repeated on new seeds after later changes, three runs failed, none
with a wrong answer:

- **A full disk ended the process** when the failing write was Pebble's manifest. Pebble formats that error into a string, so the
  node could not tell that it was `ENOSPC` and should reopen.
- **Pebble panicked** after a failed manifest sync, because it expects `Fatalf` not to return and leaves its level 0 index half
  updated. Both have one fix: the error goes to the store's health, with its cause, and never reaches Pebble.
- **A node with a failing disk kept running** when its only writes were incoming snapshots. Each transfer failed and was retried
  without end, so the drain never finished. An I/O error there now stops the node. The first diagnosis, from truncated log lines, blamed
  the harness and relaxed it (9312e16); the failure returned in the next campaign, and that change is reverted.

## The third campaign

At commit 4d3a0d6, two of 10,010 runs failed.

- **Simulation seed 405043, promise `ttl`: a wrong answer.** Two increments built on a value 1.25 s after its TTL had ended. The
  leader had one live peer, and a partition had held back that peer's heartbeat response for 1.5 s. When the partition healed, the old
  reading set the estimate of the peer's clock back by 1.5 s, and requests that the same partition had held were proposed with that
  time. A reading only bounds the clock, between its request and its response, so the estimate now moves only as far as those bounds
  require. `TestHeldHeartbeatDelaysNoExpiry` failed on every run before that change. The first guess, that a write is judged at its
  proposal and the checker places it later, was wrong: the checker allows any instant of the write.
- **`faults` seed 508, `corrupt-log`: the fault had no effect.** The byte at offset 205 of a sealed segment was inverted, and the node
  reported no damage. Recovery skips no checksum: a test flips every byte of three segments. But a node that restarts with few replicas
  seals a segment that ends before offset 256, and the harness assumed records up to there. That run's disk is gone, so this is the only
  cause that the code allows, not an observed one. The harness now reads where the records end, and still requires the report.
  Its first version also spared the last record of a sealed segment, whose damage recovery does report; that record is a target again.

## The fourth campaign

Five `faults` runs at a time, on 6 vCPUs each. None had a violation, and one failed.

| Seed | Commit | Faults | Checked operations | Slowest service resume | Slowest replication restore |
| --- | --- | --- | --- | --- | --- |
| 601 | ff81059 | 106 | 1,057,792 | 1,704 ms | 11.7 s |
| 602, TLS | ff81059 | 97 | 1,072,548 | 1,659 ms | 16.3 s |
| 603 | ff81059 | 106 | 1,061,202 | 1,691 ms | 5.5 s |
| 604 | ff81059 | 97 | 1,094,836 | 1,930 ms | 16.8 s |
| 605, failed | ff81059 | 95 | 1,082,873 | 1,443 ms | 14.6 s, then a timeout |
| 606 | 403b806 | 107 | 1,068,663 | 2,027 ms | 7.3 s |
| 607 | 403b806 | 103 | 1,058,037 | 1,677 ms | 5.4 s |
| 608 | 403b806 | 104 | 1,055,861 | 1,127 ms | 6.1 s |
| 609, TLS | 403b806 | 104 | 1,051,987 | 2,073 ms | 4.4 s |
| 610 | 403b806 | 111 | 1,056,080 | 1,159 ms | 4.1 s |

**Seed 605, `corrupt-sstable`: a node took 30 s to quarantine 296 damaged tables.** Every restore above 10 s was that fault, at about
0.1 s per table. After corruption the store delays each read by 100 ms, because Pebble's statistics job retries in a busy loop. But one
pass of that job visits every table without statistics, which after a start is all of them, and `Close` waits for the pass. At that rate
a node with 100,000 tables would have needed almost three hours. Reads are no longer delayed once the store is closing.
`kv.TestCloseAfterCorruptionHasNoDelayPerTable` took 3.9 s of virtual time for 40 tables before the change. In seed 607, replication
was restored 4.3 s after damage to 302 tables.

Seeds 606 to 610 had run for about a minute on ff81059, with no failure, when they were stopped and started again with the fix.

The simulation at 403b806, seeds 600001 to 610000, had no failure in 21,600,592 checked operations. Its recovery time was
0.25 s at the median, 2.0 s at p99 and 10.5 s at most (seed 607761, not analyzed).

## The fifth campaign

This followed the work on apply, the caches, buffer pooling, the Raft log and admission. Each `faults` run had 5 vCPUs of an 8-vCPU machine,
mostly beside the simulation or other tests. No run failed.

| Seed | Commit | Faults | Checked operations | Slowest service resume | Slowest replication restore |
| --- | --- | --- | --- | --- | --- |
| 701 | 8a6e56f | 90 | 1,054,440 | 2,344 ms | 4.0 s |
| 702, TLS | 8a6e56f | 95 | 1,059,452 | 1,759 ms | 4.9 s |
| 703 | 8a6e56f | 93 | 1,063,339 | 1,674 ms | 4.1 s |
| 704 | 8a6e56f | 81 | 1,054,018 | 1,674 ms | 4.8 s |
| 705, TLS | 8a6e56f | 83 | 1,061,765 | 1,459 ms | 5.5 s |
| 706 | b386904 | 96 | 1,069,619 | 1,612 ms | 4.0 s |
| 707, TLS | b386904 | 82 | 1,055,176 | 1,595 ms | 4.2 s |
| 708 | b386904 | 101 | 1,059,645 | 1,501 ms | 6.0 s |
| 709 | b386904 | 112 | 1,058,467 | 1,743 ms | 6.5 s |

| Simulation seeds | Commit | Checked operations | Recovery: median, p99, maximum |
| --- | --- | --- | --- |
| 10,000 from 800001 | 8a6e56f | 21,517,203 | 0.25, 1.7, 9.5 s (seed 800800, not analyzed) |
| 3,616 from 820001 | 8a6e56f | 7,817,852 | 0.23, 2.2, 6.8 s |
| 10,000 from 810001 | b386904 | 21,580,486 | 0.24, 2.0, 7.4 s |
| 521 from 830001 | 91c5c3a | 1,075,978 | 0.25, 1.5, 5.3 s |

| [Independent check](promise-check.md) | Seeds | Commit | Faults | Events |
| --- | --- | --- | --- | --- |
| HTTP | 71, 72 | 8a6e56f | 38 | 206,475 |
| SDK and Redis | 73, and 74 without TLS | 8a6e56f | 30 | 70,468 |
| HTTP | 75, 76 | b386904 | 76 | 342,506 |
| SDK and Redis | 77, 78, and 79 without TLS | b386904 | 60 | 156,440 |

The power losses are in [power-loss.md](power-loss.md#recycled-segments). The campaign's one finding came from the
[30-minute overload](large-data.md#a-backlog-on-the-node-that-does-not-shed).

## The sixth campaign

This ran while the write path, the write buffers, the default read path and admission were being replaced, on machines with 8 vCPUs. No history had a violation.
Seed 9106 is the one that had [failed on full disks](full-disks.md#snapshots-that-keep-a-disk-full); that fault now took 1.4 s.

| Seeds | Commit | Runs on the machine | Faults | Slowest service resume | Result |
| --- | --- | --- | --- | --- | --- |
| 9106 (TLS), 9201 | 7014e3d | 2 | 167 | 3.1 s | Passed |
| 9202 (TLS), 9203 | 7014e3d | 4 | 164 | 2.6 s | **9202 failed** |
| 9204, 9205 (TLS) | 09af93d | 4 | 121 | 2.2 s | **9205 failed** |
| 9206, 9207 (TLS) | 1d60175 | 2 to 3 | 143 | 4.8 s | **9206 failed** |
| 9208 (TLS), 9209 | ffaab29 | 1 | 112 | 6.0 s | Passed |
| 9210 (TLS), 9211, 9212 (TLS) | 26ca155 | 1 | 168 | 3.3 s | Passed |
| 9213, 9214 (TLS) | 151e0bf | 1 | 112 | 3.3 s | Passed |
| 9215, 9216 (TLS) | 3dfc94d | 1 | 112 | 3.9 s | Passed |
| 9217 (TLS) | 6dbd658 | 1 | 56 | 3.7 s | Passed |
| 9218 | 556aa6d | 1 | 56 | 2.9 s | Passed |
| 9219 (TLS), 9220 | 68f9322 | 1 | 112 | 3.6 s | Passed |
| 9221 (TLS) | d12e16d | 1 | 56 | 3.3 s | Passed |
| 9222 | fb97128 | 1 | 56 | 2.9 s | Passed |
| 9223 (TLS) | 6da5538 | 1 | 56 | 3.2 s | Passed |

**The three failures were one `overloaded` refusal or more in `grouped-partition`**, which allows no failed write after 5 s. Several runs had been started on one machine, although one alone uses
about 70% of it. The median action took 0.4 to 1.0 s in those runs, so the clusters were overloaded and shed load. The scenario is unchanged, and those seeds were not repeated.

The longest gaps were examined too:

- **`full-disk-deletes`, usually 1 to 3.5 s.** The gap includes the time for which a shard's disks are full before the harness starts to delete. In two traced gaps of 3.0 and 3.5 s no
  snapshot was revoked. The one of 6.0 s was not traced.
- **Pauses and partitions, about 1.7 s.** In the traced case, peers took the longest silence timeout, 1.6 s, within seconds of the previous fault. That is the documented response to slow heartbeats.
- **A kill during a move, about 1.1 s.** The probable cause is a leadership transfer to the killed node, which held writes until its timeout. The leader now cancels it when the target is lost.
  In the simulation the gap went from 0.96 s to under 0.4 s.

One simulation seed failed; it is described below the table.

| Simulation seeds | Commit | Recovery: median, p99, maximum |
| --- | --- | --- |
| 1,000 from 1000001 | dd9d6a4 | 0.26, 2.9, 6.0 s |
| 2,000 from 1010001 | 7014e3d | 0.23, 1.9, 5.5 s |
| 800 from 1020001 | 09af93d | 0.24, 2.2, 4.2 s |
| 1,200 from 1030001 | 1d60175 | 0.25, 1.6, 2.5 s |
| 1,200 from 1040001 | c091e7e | 0.21, 2.0, 4.9 s |
| 1,500 from 1050001 | 151e0bf | 0.24, 2.1, 5.7 s |
| 1,500 from 1060001 | 6dbd658 | 0.22, 2.2, 4.0 s |
| 1,500 from 1070001, **one failed** | 68f9322 | 0.21, 2.1, 4.2 s |
| 1,200 from 1080001 | fb97128 | 0.21, 1.6, 5.4 s |
| 1,000 from 1090001 | 6da5538 | 0.25, 2.3, 4.9 s |

**Seed 1070343: a shard lost its quorum, with no wrong answer.** A partition ended just as the controller demoted the isolated voter. The status showed full replication while the demotion was in
flight, so the harness wiped a second voter's disk, as an operator could have. That left one of two voters.

| Change | Failed repetitions of that seed |
| --- | --- |
| None | 12 of 40 |
| The leader refuses to demote a voter as unreachable if it reaches that voter again | 1 of 40, where the demotion was proposed first |
| The leader also reports a voter as lagging while its demotion is in flight | 0 of 340 |

Every planted bug of `test/mutation` was detected at be38e32, ffaab29, 3dfc94d and d12e16d. Both [independent checks](promise-check.md) passed at 556aa6d with seed 81 and three rounds.
