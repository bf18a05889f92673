# Restores and drops of namespaces

## Problem

The documented recovery of one namespace was a restore into a second cluster, an export and an import. A user trial showed a wrong answer: with a
balance of 100 in the backup and a later increment of 50, the replay of that increment after the recovery returned 150 and left 100. The import had
rolled the row back and kept the request record. Rows from after the backup also stayed. No namespace could be deleted, so any copy kept its disk for good.

Options without numbers were reasoned about, not built.

## Where a restore writes

| Option | Verdict |
| --- | --- |
| Overwrite the namespace in place, under a lock per namespace | Rejected. A namespace is no key range, so emptying it is a scan of every shard while clients wait, and a failed restore has destroyed the old data |
| Make `import` delete records | Rejected. It cannot know which ones a row's old state includes |
| **Load reserved namespace IDs, and publish the names last** | Chosen. No gateway can name the ID, so nothing needs a lock, and abandoning a restore is a drop |

The restore of a whole cluster uses the same steps, and the shard-wide lock remains only for the replay of old logs. [The first design](backup.md#hiding-a-half-restored-cluster)
had rejected new IDs because `default` would stay writable. The start step therefore blocks the namespaces that will be replaced, on the old condition
that the version counter has not moved since the shard was found empty. Four mechanisms of the command went away: cancelling locks, deleting the
target's records, discarding another backup's rows, and telling stale marks of earlier restores from current ones. Each is now the drop of an ID.

A restore step used to end every watch and change every script fingerprint of its shard. A load now does neither, because no client has read its namespace.

The request watermark belongs to the shard. A backup from a clock in the future would raise it and expire the request IDs of every other namespace,
so the restore of one namespace refuses that backup. The version counter also belongs to the shard, and jumps for all namespaces, which is harmless.

The configuration keeps the record of a published restore. A repeated command learns from it that it is done, and can reload a shard that
`trust-survivors` has rolled back. My first version read `is_published` again after the precheck, took an overlapping run's success for such a repair, and
reported a restore that it had not done. `TestOverlappingRestoreChangesNothingOnceTheOtherHasFinished` caught it.

## How a drop reaches the shards

| Option | Verdict |
| --- | --- |
| Only remove the name | Rejected. A gateway that is cut off keeps serving the ID, and a late write leaves a row behind |
| The command sends a step to each shard | Rejected. A killed command leaves shards that never drop |
| **The configuration lists the dropped IDs, and each leader proposes what its shard lacks** | Chosen. It needs no running command, and heals a shard that lost the entry |

The IDs are stored as runs, so their size is bounded by the number of live namespaces, not by the number of drops. A shard refuses a dropped ID as
`unavailable`. `namespace_not_found` would be wrong once the name has a new ID that the gateway does not know yet, and clients take it as final.

A read checks the namespace again after it has run, because the deletion can overtake it. `TestReadThatOverlapsADropDoesNotReportAnAbsentRow` has the case.

A token names namespaces, so it would grant a later namespace of the same name. Refusing the drop while a token exists makes the operator revoke
tokens that other namespaces still need. The drop removes the name from each token instead.

## How the keys are deleted

Keys start with the hash, so there is no range to delete. Deleting through the log would put a cold scan on every replica's apply path. Instead the keys
count as absent from the drop on, like expired rows, and each replica scans on its own. The expiry sweep was too slow to reuse, at 7 days per TB, and it
skips request records and forgets its position at a restart. Tombstones alone start no compaction on an idle node, so a step that deletes keys
turns on the reclamation that a low disk uses.

On three nodes that shared 4 cores, the drop of 1 GB returned in 0.04 s. Each node's tables rose from 770 MB to at most 1,076 MB during the compactions, and were at 5 MB or less after 40 s.
That took 45 CPU-seconds in all. A client of another namespace had no error, the same p50 within 0.4 ms, and a p99 of 5 to 22 ms against 3.
