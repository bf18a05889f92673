# Redis lists and key listings

## The problem

Chat history libraries send `LPUSH` and then `EXPIRE` for every message. A hash's `EXPIRE` rewrites every field and fails past 8 MiB, so
the same layout would have made a conversation quadratic. Every sort key and value is also legal for the SDK, so no marker inside a row
can identify a list.

The options below were compared by reasoning; only the chosen ones were built.

## Where the rows are

| Option | Why not |
| --- | --- |
| One value per list | A push rewrites the list, which ends at 4 MiB |
| Ordinary rows with a flag | An SDK put or delete could remove the header or leave a hole. Every cache and the backup would need the flag |
| Sort keys longer than the SDK's limit | 1 KiB more per element in memory |
| The namespace ID with its top bit set | Chosen. The partition hash is the same, so splits, snapshots, caches and quorum reads needed no change |

The cost is one more point read, usually of a cached absent key, for each hash command and each command on an absent key. It has not been measured.

## Expiry

| Option | Why not |
| --- | --- |
| The time in every element | `EXPIRE` costs the list's length |
| Elements get twice the TTL, and are rewritten when that runs short | Cheap on average, but the rewrite is unbounded or fails on a long list |
| An element is live while a live header contains its position | Chosen. `EXPIRE` and `LTRIM` write the header, and the sweep for expired rows reclaims the rest |

A generation number per list looked necessary and is not: a header comes to contain a position only through a push, which overwrites it.
A restore is the exception, because it may load elements before their header, so a locked shard keeps every element.

Commands read elements by position and never scan, so they pass no tombstone. A first test bounded the scan steps of 5,000 commands by
5,000 and failed with 23,986. That figure was the same after 50,000 and after 1,000,000 pushes and pops, so the bound was wrong. The
test now requires no more steps than a new queue takes.

Contiguous positions make `LINDEX` one read. In return `LINSERT` and `LREM` rewrite the elements that they have searched.

## Import

An import repeats lines after an interruption, so `RPUSH` would duplicate elements. Writing raw rows would show a list with holes
meanwhile. `KVGATE.LRESTORE` truncates the list to an index and appends, which is idempotent from any line on.

## SCAN

A cursor is a position in the hash space, so a split cannot invalidate it. Namespaces are interleaved there, and the obvious position, the
last key passed, could be another tenant's key. A page therefore ends at the shortest hash between two partitions. That nearly always fits
in 52 bits, which JavaScript clients represent exactly and any sidecar can continue.

## Differences found against Valkey

`LPOP` with a count answers an absent key with RESP2's null array, which RESP3 cannot express, so stored replies have that one RESP2
encoding. Valkey's `LSET` accepts the index -2^63 on a short list; kvgate answers that it is out of range.

## Backups

A backup holds the list rows as they are stored, and an export decodes them, so `backup` may now import `rediscmd`. A later change of
the list layout therefore has to convert the rows of backup format 3.

## Exact rules that the manual leaves out

The SDK and the HTTP API do not see a list, but deleting its whole partition removes it. If they write under its key, a row with the empty sort key hides the list,
and the list hides other rows from Redis commands. `DEL` removes them all.

Backups and exports include lists. An import sends `KVGATE.LRESTORE key index element expires_at_ms`, which
truncates the list to `index` elements, appends `element` and sets the expiry time (0 for none).
