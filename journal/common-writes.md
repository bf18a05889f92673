# Checks, minimums, default TTLs and partition listings

**Problem.** A model that tried kvgate as a demanding user checked group membership with `Increment(0, IfPresent)`, which changed the row's
version, kept balances above zero with compare-and-set loops, expired a tenant by export and import, and could find its outboxes only with Redis `SCAN`.

## Check and minimum

Both fail with `condition_failed`, so every interface, the request records and their redaction already handle the result. A new code for
"below the minimum" would have been unknown to the previous SDK's `IsRecordedOutcome`. The minimum is part of the request digest, only when it is set.
It bounds the new value, also for a positive delta: one rule, with no case for the sign.

A check is valid only inside an atomic batch. Alone it would be a get that costs a log entry. It counts as a write of its key for the order within a batch
and for the gateway cache, which costs a needless invalidation and needs no code.

## Default TTL

| Who chooses the TTL | Why not, or why |
| --- | --- |
| Each replica, from its configuration | Replicas and replays would differ |
| The gateway, by rewriting `ttl_ms` | The digest would change with the setting, so a retry would get `request_id_conflict`. A gateway of the previous release would store permanent rows |
| The leader, in a field of the entry's request (chosen) | Deterministic, and outside the digest |

A gateway can learn of a new namespace before a leader does, and the first rows would then be permanent. So the gateway sends its value, and the leader uses
that only for a namespace that it does not know.

**Redis.** Leaving Redis keys out was the simplest choice, but the Python and Node packages use only Redis, and a retention setting that silently skips them is a trap.
Three places for the default were considered:

- In `Rows.Put`. Each field of a hash would expire by itself, and a list's elements have no expiry time.
- After each command, also inside a transaction. A script's commit runs its commands again, so `INCR` and `EXPIRE NX` would succeed in the draft and fail in the commit,
  and a rate limiter would last for the default TTL.
- After each command of a sequence, and after a whole transaction or script (chosen). The draft needs no default, and the result does not depend on how a
  pipeline is cut into programs. The cost is that a script sees no TTL on a key that it has just created.

The first version gave the default to the whole hash whenever that had no expiry time. A model-run test showed that one `HSET` then replaced the explicit TTLs of
the partition's other rows: a row of ten years and a lock of 60 s both expired in an hour. Now a hash expires as a whole only if the writes cover all of its fields, as when they
create it. Otherwise the written fields get their own TTL. That also removed a special case from the gateway cache, which invalidates only the named fields.

## Partition listing

It is the key listing of `SCAN` with the partition as the unit, so it inherits the [bounds on what a page reveals](bugs/late-listing-reveals-hash.md) of other namespaces.
A new operation type would stop a replica of the previous release, which takes an unknown type for a write. That release ignores an unknown option of a
read and returns Redis keys, so a new node marks its result and the caller refuses a result without the mark.

Rows are ordered by hash and then by namespace, so a listing passes one row of every partition in the cluster. An index of partitions would add a read and a
write to each first put and last delete, on the main path. Workers divide the hashes instead, at bucket boundaries, which reveal no more than a shard's end does.

## Measurements

Three storage nodes, two gateways and the client shared four CPUs of a busy machine. The cluster had 9 million partitions and 13 million rows. Each figure is one run.

| Listing through the SDK | One worker | Four workers |
| --- | --- | --- |
| 1,000,000 partitions beside 8,000,000 | 11.9 s (19.7 s at first) | 4.9 s (8.0 s) |
| 20 partitions | 6.7 s | 1.9 s |
| 3 partitions of 1,000,000 rows | 5.2 s | 2.0 s |
| 1 partition of 1,000,000 expired rows | 5.0 s | 1.7 s |

The first version spent half of a node's CPU time on one seek per partition. It now tries a step first, as the listing of strings does. The million took 14.1 s
through the command before that and 9.9 s after it, and 14.9 s over HTTP before it.

The median of 500 sequential calls was 0.90 ms for a put, 1.16 ms with a TTL and 1.13 ms with the default TTL; 0.88 ms for an increment and 0.96 ms with a minimum.
An atomic batch took 0.99 ms with one check, and 25 ms with 9,999. Over HTTP, with a default TTL, those took 2.0 ms and 35 ms, and an increment with a minimum 1.5 ms.
With a default TTL, `SET` took 1.8 ms, `HSET` of 10,000 new fields 61 ms, and `SET` of 4 MB 138 ms.
