# Backup and restore

## Problem

Replication does not protect against an operator's mistake or the loss of a whole cluster. A backup has to run online at 40 TB, during
leader changes and splits, and restore into a cluster of another shape without breaking at-most-once writes or version checks.

All times below come from a machine at a load average of 40 to 370. They show orders of magnitude. Options without numbers were reasoned about, not built.

## What to copy

| Option | Verdict |
| --- | --- |
| Pebble checkpoints or snapshot chunks | Rejected. The key of an opaque request record depends on its shard's first hash, and namespace IDs are part of every key, so the files would not fit other shard boundaries or another configuration |
| Stateless paged scans | Rejected for backups. A partition's rows and records are in different tables, so pages would see them at different moments. A restored increment without its record applies twice |
| One cut across all shards | Rejected. There is no global timestamp, so it needs a write pause, and every node would pin a snapshot for hours |
| Logical entries from one Pebble snapshot per hash range | Chosen. The partition is also the unit of atomic writes |

The node decides where a snapshot ends: the client asks for a range and gets a prefix of it. That one rule handles splits, bounds the part
size, and makes resumption a search for gaps. The leader confirms its term with a quorum after it takes the snapshot. With that check
removed, `TestOnlyAConfirmedLeaderOpensARange` fails. A barrier through the log was the alternative, but a cluster with full disks refuses it,
and that is when a backup is most needed.

An export cannot restart the range of a lost snapshot, which would print rows twice. See [Exports of whole partitions](#exports-of-whole-partitions).

## Files

The first plan was one object per part. At 2.4 GB, verifying before applying then needs a second download or a spool file, and uploads need
multipart state. With 16 MiB files the store is four calls on byte slices. The cost is about 2.5 million objects at 40 TB, so the manifest lists
parts and each part has its own index.

Compression runs in the command, to keep it off the storage nodes. CPU time on 16 MiB of generated text, one run each:

| Codec | MB/s | Ratio |
| --- | --- | --- |
| Zstandard, default | 53 | 2.87 |
| Zstandard, fastest | 105 | 2.69 |
| The same with a 512 KiB window (chosen) | 131 | 2.69 |
| S2 | 279 | 1.83 |

The smaller window did not show in a whole backup of 2 GB: 31.3 s of CPU against 30.6 to 31.9 s. Peak memory fell from about 720 MiB to 590 MiB.

The S3 library is linked into every gateway. Two runs each:

| Build | Binary | Package initialization | RSS of an idle gateway |
| --- | --- | --- | --- |
| Neither | 30.9 MB | 4.6–6.7 ms | 18.2–18.4 MiB |
| minio-go 7.4.1 (chosen) | 32.7 MB | 7.6–8.9 ms | 19.4–19.8 MiB |
| AWS SDK, S3 client without its credential loader | 33.6 MB | 8.3–8.9 ms | 19.4–19.6 MiB |

## Hiding a half-restored cluster

This section describes the lock of entry versions 1 to 4. [Restores and drops of namespaces](namespace-life-cycle.md) replaced it.

A flag in the configuration is not enough, because gateways serve from cached state. Loading under new namespace IDs and switching at the end
leaves `default` writable in the meantime. So the lock is in each shard's replicated state, checked where ownership is checked.

- Locking first and checking emptiness afterwards would stop a production cluster for a moment when the address is wrong. The check is a read,
  and the lock is conditional on the version counter that the read saw.
- Emptiness cannot be decided by the keys on disk at apply, because replicas delete expired rows at different times.
- The first version allowed a lock to be cancelled until a range was marked as loaded. That could expose part of a range, so the first load now forbids it.
- Restore steps are ordinary operations, so they get admission, write pressure and batching with no code of their own. Ingesting SSTables
  would save compactions, but needs a second way to replicate data.
- Verifying the whole backup first reads it twice. It took 1.6 to 3.2 s of a restore of 18 to 37 s, and a damaged backup then changes nothing,
  so it is the default and `--skip-precheck` is the exception.

Two bugs were found by reading, and each was reproduced before its fix:

- A restore was killed after some locks, and a client wrote to another shard. Every later run stopped at "the cluster is not empty", so the
  locks stayed for good. The check now visits every shard, and cancels the locks under which nothing was loaded. Cancelling on SIGINT
  would not cover SIGKILL. `TestRestoreThatLosesToAClientReleasesEarlierLocks` has the case.
- A discard took effect only at its batch's commit, so the apply loop had to end the batch there. A forced reconfiguration applies the whole
  log in one batch and cannot. Later writes read discarded rows and records, a later split gave its child the discarded rows, and a
  discard after a split dropped the child's pending changes. Committing in between would expose uncommitted entries under the old descriptor
  after a crash. The batch now hides what it has discarded, and the rule for callers is gone. `TestDiscardHasTheSameEffectInAnyBatch`
  compares one batch with a batch per entry for six logs; all six differed before.

Continuing the backup's version counter would reissue the versions of lost writes, and a stale `If-Match` would match other data. A fixed
gap fails when one backup is restored twice. The counter therefore starts from the clock in microseconds.

Restoring tokens by default would undo a revocation that followed the backup, so it needs `--restore-tokens`.

## Workers and their cost

One process would need 52 hours for a backup of 40 TB, and 10 days for its restore. Workers must divide that without a coordinator.

| Question | Choice | Rejected |
| --- | --- | --- |
| Who does what | A fixed share: whole buckets for a backup, every Nth part for a restore | Taking over the work of a slow worker. Each would list and read all 16,384 indexes, and the end of every run would be duplicates |
| One identity | A conditional put of the header, which each worker reads back | An identity derived from the location, which cannot tell two backups apart |
| Who finishes | Each worker writes its share and then lists the shares, so the last one sees all | Waiting for the others, which never ends if the workers run in turn |
| Leftovers | Only parts without an index are deleted, after the manifest | Deleting all unlisted parts. A service that ignores the condition lets a duplicate replace the manifest with one that lists them |
| Encryption | A wrapper of the store, so indexes and the configuration are covered too | Only the data files, which leaves names of namespaces and tenants readable |

Eleven rounds on a directory, with each of 6 backup workers and 5 restore workers run twice at once and killed at random about 850 times, each
ended with an equal export. Killed workers fill a node's 16 snapshots for a minute, which made some rounds slow. The listing of a directory used to end
silently at a file that another process had just renamed; that was found by reading.

Costs are CPU-seconds per GB of generated text, with all processes on 4 shared cores. Three alternating restores of 0.52 GB:

| | MB/s | Command | Storage nodes |
| --- | --- | --- | --- |
| beb1449a | 67, 78, 73 | 9.3, 8.4, 9.1 | 53, 46, 50 |
| Now | 106, 92, 91 | 8.5, 9.7, 9.4 | 39, 47, 48 |

A step had 1 MiB, just above the size of a log entry, so it was staged as fragments first. It now has 256 KiB, and its entries are decoded once
instead of several times. Those two were not measured apart. The first version of the new restore also scanned all its rows to drop the empty `default`,
which was 11% of a profile, and no longer does.

In that profile, flushes and compactions took 41% of the storage nodes' time, applying 17%, and most of the rest was the log and the network. The limit is one compressed write per
replica, about 10 CPU-seconds per GB, so a restore is 4 to 5 times above it. Ingesting tables would approach it, but needs steps of many megabytes,
which stall a shard that also serves clients. I expected to need it anyway, because random writes reach a write amplification of 11 to 14 at 1 TB. That guess was
wrong: a part is a sorted run, which overlaps little. Bytes written per byte and replica, with the log:

| Memtable | 0.26 GB | 1.04 GB |
| --- | --- | --- |
| Default | 1.82 at 31 CPU-seconds | 2.53 at 44 |
| 1 MiB, which models 33 and 133 GB per node | 3.15 | 3.44 |

At 0.29 per factor of 4, 1 TB gives 3.9, and the slope of the first row then gives 70 CPU-seconds per GB. The model's own CPU time, 110 and 171, is not used, because
its tables and cache are tiny. 40 TB in 6 hours is 1.85 GB/s, so 130 cores, or 1.1 per node. Four workers and six nodes cost 8.7 and 51 for 1.04 GB,
against 8.2 and 44 for one and three. A backup cost 14.5 and 12.7 in one command at the two sizes, and 15.9 and 12.1 in four. Zstandard is 76% of that.

The worst gap was instead the effect on clients. Six HTTP clients beside the restore of 1 GB into their cluster, two alternating runs:

| | Restore | p50, ms | p99, ms |
| --- | --- | --- | --- |
| No restore | | 1.2 to 1.5 | 3 to 8 |
| Only the lowest priority | 12 s, 21 s | 11.7, 15.1 | 93, 149 |
| Paced as snapshots are | 31 s, 25 s | 2.7, 2.4 | 28, 49 |

Three nodes at the minimum rate still need over half of these 4 cores. A node with fewer than 32 requests a second counts as idle, and paces nothing.

## Retries of S3

The library retries ten times with at most a second between them, and covers neither a response's body nor the query of the region. One loop around each
operation replaces that and two special cases. A deadline per attempt would end a slow upload that still moves, so the connection has an idle deadline instead.

## Import

Lanes by partition hash, each with one batch in flight, keep the order of a key. At first a lane sent one batch per 4 MiB block of input,
about 185 rows, and waited for an fsync each time. 600,000 rows of 1 KB, one run each:

| Variant | Time |
| --- | --- |
| 16 lanes, one batch per block | 10.3 s |
| 16 lanes, waiting blocks merged (chosen) | 5.8 s |
| The same with 6 lanes | 9.5 s |
| The same with 48 lanes | 5.6 s |

For 2 million rows it went from 66 s to 27–42 s, but the first run had the highest load. Storage now refuses some batches, so more
concurrency gains nothing.

## Foreground traffic

Three alternating runs of `steady` at 200 actions/s had an action p99 of 432, 465 and 214 ms alone, and 453, 365 and 565 ms during a backup.
Other work saturated the cores, so this says nothing about the effect. Backups took 26 to 38 s under that load and 12 to 16 s without it.
A backup of 5.1 million rows finished and verified with one of three nodes paused after 1.5 s.

## Oversized request lines

net/http answers a request line past its header limit with a plain-text 431 and has no hook. A higher limit only moves the threshold, and
multiplies by 2,048 connections. The server now wraps the connection and replaces that one write with a 413 problem, at any length. It does so
only while no handler is active, because a stored value may contain the same bytes.

## Expiry times on import

Import first turned `expires_at` into a TTL when it sent a batch. A key then outlived its time by the write's duration, retries included,
which can be two minutes. It also rejected an exported key that a Redis `EXPIRE` had given more than 100 years. A put can now carry an
absolute time, and the round trip is exact.

## Lost loads

`trust-survivors` can cut acknowledged entries off a shard's log. A restore went on, marked the part as loaded and reported success. A repeated restore
also took one unlocked shard as proof that all were complete. On `kvgate dev`, such a restore of 400 rows exited with 0 and left 295. Now it exits
with 4, and the repeated command leaves 400.

| Option | Verdict |
| --- | --- |
| A flag that the forced reconfiguration sets | Misses the loss that a trusted older disk causes without any reconfiguration |
| Read everything back | Doubles the traffic, and rows expire in between |
| Reload a part whenever the term changes | Every election and split would repeat up to 128 MiB |
| **The mark names the log positions of its loads** | Chosen. A shard keeps the last load of each term, and a log with that entry has the earlier ones of the term |

An unlock then requires marks for the shard's whole range. A repeated restore locks and loads whichever shards are not complete, and skips the others.

## Exports of whole partitions

An export first promised only recent rows, and continued a lost snapshot at its cursor. Lists made that a wrong answer. With a pop of 20
between the two snapshots, the export had the elements 0 to 5 and then 20 onward. A hash could mix old and new fields, a hash that had become a
list came out as both, and an element that `RPOPLPUSH` had moved was in neither list. `TestExportHasOneStateOfAPartitionAfterASnapshotLoss`
failed in all four cases. A backup never had the fault, because it reads a lost part again from its start.

The options were compared by reasoning; only the last was built.

| Option | Verdict |
| --- | --- |
| Print an interrupted list again from index 0 | Import would cope, but other readers get duplicates, and a hash has no line that removes a field |
| Continue if the list header's version is the same | Covers only lists, and has no answer if it differs |
| Buffer the whole part | Up to 2.4 GB per snapshot, and every byte goes through a file |
| **Buffer the last partition of each read, and resume at its hash** | Chosen. Only a partition above 8 MiB reaches a temporary file |

The unit is the partition hash, because a partition's lists have another namespace ID than its other rows. A resumed snapshot starts inside a
bucket, so a read of rows alone no longer starts at the bucket's first hash.

## A review of lists

Each fault was reproduced before its fix.

- **A backup with a list whose key has a hash tag and more than 1,014 bytes could not be restored**, and the attempt left the cluster locked. An element's
  sort key is the key plus 10 bytes, and a restore step applied the SDK's limit of 1,024 to it. Such backups are intact, and restore now.
- A list that was imported over a string was written but hidden: the import exited with 0, and `LPOP` answered `WRONGTYPE`. The first guess was an
  ignored `WRONGTYPE` reply, but `KVGATE.LRESTORE` never gives one. Index 0 now deletes the key first, as `import-redis` does. A key can have both a
  list and SDK rows, so an export prints lists first, and an import never has both in one batch, where a retry could reorder them.
- The import did ignore error replies, since a transaction with one has the code OK. A `list_index` of 2^63 gave "Imported 1 rows" and no list. That is now an
  invalid line, and any error reply stops the import. `import-redis` already checked its replies.
- An `import-redis` that was interrupted inside a large list left its first parts. If the source deleted the key before the next run, that run
  exited with 0 and the truncated list stayed. The checkpoint now names such keys before their first write.
- A restore refused a target whose only data was an expired list. An idle shard's replicated time lags, and the command dropped the expired header but
  not its elements.

Two runs on `kvgate dev` had 1,508 lists, among them one of 498,000 elements and one of 4 MiB elements, and a writer that rotated 12,000 elements between two
lists. Storage nodes were killed six times during two concurrent exports. The earlier build's had 9,283 and 8,993 of those elements, and the new build's had all, in
order. In the second run, a backup, a restore and an import were each interrupted, resumed and run through two or three kills, and every list and expiry time was equal.

## One retry loop

Calls to storage nodes ignored `retry_after` and gave up at `deadline_exceeded`, and imports did neither. No reason was found, so both use one loop. Two
differences remain as its parameters. Calls to storage nodes refresh their own routes. They also do not count overload toward the timeout, because
the command's other ranges can hold all 16 snapshots of a node. An import has a low priority, so overload could refuse it forever.

## The speed of import-redis

A million strings took 32 to 35 s on 4 vCPUs. In a fourth run of 33 s, the storage nodes used 92 s of CPU time, the command 17 s, Valkey 6 s and the gateways 4 s.
In 8 s of one node's profile, 62% was `loadKey`: a `SET` of an absent key looks for a string, a list header and a hash field in Pebble, on every replica. Nothing was changed.

Buffering partitions did not slow the export of those keys: 0.6 to 0.8 s in six runs, against 0.8 to 1.4 s before. The earlier build ran first in each pair, and its three slowest runs were the first after an import.

## Restoring by ingestion

A [rebuild](repair-speed.md) ingests tables, so its path was considered for restores. On the same rows (1.02 GB, 2 million rows of text with a record each) and the same busy
machine, a restore took 18 to 20 CPU-seconds per GB on each replica and 14 in the command. A rebuild's receiver took about 6, which is the limit for a restore too.

| Share of a replica's CPU time in a restore, in two profiles | | With ingestion at each replica |
| --- | --- | --- |
| Flushes, and the file writes of all tables | About 30% | Stays: each byte is compressed and written once |
| Compactions | 13 to 17% | Goes |
| Sorting a step, and the memtable | About 16% | Goes |
| Decoding and encoding the entries | About 13% | Stays |
| The log, the network and the runtime | The rest | Stays |

No option was built. These are the reasons, and the gains are estimates from that table.

| Option | Gain | Why not |
| --- | --- | --- |
| Each replica collects a part's steps in a table, and ingests it at the part's mark | 1.5 times | The applied index would run ahead of the store for a whole part. Flushes, log truncation, snapshots, splits and checksums all rely on the opposite. A step cannot be its own table: that is 4 million files per TB |
| Load one replica, and rebuild the other two | 1.7 times | It serves only empty shards, so not `--into-namespace`, and a lost node loses the loaded parts |
| The command sends snapshots to all three replicas | 3 times | It too serves only empty shards. The command would have to write the store's format, and to choose an applied index that no log has |

The estimate for 40 TB in 6 hours is 1.1 cores of each node, so the target does not need any of them.

## Exact rules that the manual leaves out

| Setting | Source, in order |
| --- | --- |
| Credentials | `AWS_ACCESS_KEY_ID`, `AWS_SECRET_ACCESS_KEY` and `AWS_SESSION_TOKEN`; the profile `AWS_PROFILE` in `AWS_SHARED_CREDENTIALS_FILE` or `~/.aws/credentials`. Instance metadata is never queried |
| Endpoint | `--s3-endpoint`, `AWS_ENDPOINT_URL_S3`, `AWS_ENDPOINT_URL`, Amazon S3 |
| Region | `AWS_REGION`, `AWS_DEFAULT_REGION`, the bucket's own answer |

Each upload, download, deletion and page of a listing is retried for 5 minutes after throttling, a server error, or a connection that breaks or
stalls for 30 s. An endpoint to which no connection has ever been opened fails after 30 s.

A leader change, a move or a split does not affect a part that is being read. If its node fails, the part is read again from the new
leader. A part is about 128 MiB on disk, but at least 1/16,384 of the hash space, which is 2.4 GB at 40 TB.

A node holds at most 16 snapshots, and closes one a minute after its command has stopped. A backup of one namespace still scans all data.

Rows and records that belong to no namespace, which no client can read, are left out of a backup, and the command gives their number on stderr.
A backup of an earlier release can have such entries. A restore leaves out those of namespace ID 0, and puts the others into a new namespace
`recovered-BACKUP_ID-ID`. It says so, as does `backup verify`.

The worker that finds every share done writes the manifest or publishes the restore, and prints `"complete": true` in JSON. A run without `--worker`, and for a backup
with `--resume`, finishes the work of all.

A restore loads each namespace under a new ID that no client can name, in these steps:

1. It checks the target, and exits with 4 if that does not fit.
2. It verifies the backup, and exits with 1 and a file's name otherwise. Up to here nothing is changed.
3. It reserves the names, which `kvgate namespace list` then shows as `restoring`. A namespace that will be replaced now refuses clients
   with `unavailable`, and the cluster then refuses backups and exports. If a client has written since step 1, the restore is discarded and exits with 4.
4. It loads the parts through Raft, and verifies each file again before it sends any of it. A node that also serves clients takes at least 16 MiB/s, less
   while their latency rises, and overload refuses the restore first.
5. Once every shard has all its entries, it publishes the names, and waits for the gateways.

After a drop, each storage node scans all its shards and deletes the keys, with a quarter of a core, or at 4 MiB/s while foreground requests wait. Namespace IDs are never reused.

An index has the version of its part, the manifest the highest of those, and `backup.json` version 1.
A part has `first_hash`, `last_hash`, `snapshot_id`, its totals, and its shard's `last_version`, `request_watermark_ms` and, in newer backups, `time_ms`. The part of an abandoned shard is empty and has
an `abandoned_shard_id`, which the manifest repeats in `abandoned_shard_ids`. The request records of a version 1 backup count their 24 hours from the end of the backup.

If only the metadata shard was abandoned, `backup` and `export` use the newest configuration that a node has cached.
