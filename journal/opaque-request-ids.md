# Opaque request IDs at scale

## Problem

If every write of the target has a UUIDv4, a node adds 216 million permanent records a day. Every replica searched for each ID while it applied the write. Once the Bloom
filters had left the cache, that took 5 reads and 1.2 MB per write and replica, and small puts fell from 31,000 to 4,200 a second.

## The size of a record

[Keyed records](erasure.md) had already taken it from 84 to 43 bytes, or from 17 to 9.3 GB a day. Of those, 30 are random: the name, the operation's digest and the checksum. About 5 are the
version, which a retry must return. So the floor of this design is 35, and no compression helps. Each further cut gives up something that an earlier bug or decision asked for:

| Cut | Saves | Cost |
| --- | --- | --- |
| No checksum | 4 | Damage to a record is served |
| An operation digest of 4 bytes | 4 | A reused ID can [get another operation's result](bugs/request-digest-collision.md) |
| A partition digest of 6 bytes | 2 | Lost writes if many partitions use one ID |

None was made. Reducing a record to its name after a day would leave about 24 bytes, by the same figures. A late retry would then get neither its version nor the check of its operation, and every record would be written twice.
That was not built either. Only a retention bounds the growth.

## Retention

| Option | Verdict |
| --- | --- |
| A table per day, deleted as a range | A search would need one seek per day of the retention, and a changed setting would not know which days exist |
| **An expiry hour in the record** | One seek, and each record keeps the promise under which it was written. The [sweep](expiry.md) deletes it |

The leader copies the setting into the request from its own copy of the configuration. A gateway could have done that, but not one of the previous release, and scripts and intents write without one.
A leader that does not know the namespace yet keeps the record permanently.

Rejecting happens in the state machine, after the search. At the gateway it would have answered "not applied" to the retry of a write from before the change. A resolve still writes
its fence, since the setting can change back.

## The search

The leader searches before it proposes, on a prefetch worker, and puts its applied index in the request if it has found nothing. A replica then needs only the records of later entries.
It keeps their fingerprints with their log indexes, in the structure of the [recent timed IDs](request-ids.md#the-cost-of-checking-a-fresh-id), and searches the tables whenever that is not conclusive.
So the index changes no result, and a replica that has just restarted ignores it.

The floor is one search per write in the cluster instead of three, and none on an apply goroutine, and that is what `TestFollowerReadsNoTableForNewOpaqueIDs` counts.
A request that contains a retry gets no index, so followers search for all its IDs. A filter of all records in memory was not built: at 10 bits it would grow by 270 MB a day.
