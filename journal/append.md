# Appends with sort keys that the shard assigns

## Problem

The modelling guide built the sort key of a message from a UUIDv7. A second device polls from its last key, so it never sees a message that commits
after one with a higher key. A trial on a local cluster had 8 writers, 300 messages each, and one reader that polled every millisecond:

| Sort key | Writers' clocks | Missed of 2,400, three runs |
| --- | --- | --- |
| The writer's time, on beb1449a | Equal | 3, 0, 3 |
| The same | Every other one 20 ms ahead | 1,196, 1,194, 1,193 |
| Assigned by an append | The same | 0, 0, 0 |

The Python and Node backends use `RPUSH`, which already orders by commit. They only lacked an endpoint for polling.

## The sequence number

| Option | Verdict |
| --- | --- |
| A counter row that writers compare and set | It misses nothing, but an earlier trial took 6 attempts per message with 8 writers, and one request ID cannot cover the loop |
| The prefix's last key plus one | A delete or expiry of the newest message makes the shard use its key again, behind a reader |
| A hidden row per prefix with the highest number | It must outlive the partition's deletion, so it leaks space and keeps an erased user's key |
| A new counter in the shard's state, or the time | Splits, backups, restores and `trust-survivors` would each need the code that versions have. The time would make every append depend on clocks |
| **The row's version** | Chosen. It already only increases through all of those |

Only the first and the last were run. The key is the prefix, `~` and 20 decimal digits. The marker sorts after digits and letters, so an existing history
with UUIDs goes on under the same prefix. It also lets a put recognize such a key by one byte, which is all that other puts pay.

## Rows from another counter

An import gives a row a new version and keeps its key, so the key can be far above the shard's counter. Two rules cover that.

1. A put that creates a row with such a key raises the counter. My first design only looked at the prefix's last row during an append. That fails if the
   imported rows are deleted before the first append. Raising the counter to the key's number was still too little: the reader may have seen a message
   that was deleted before the export. So the counter also rises to the time in nanoseconds, as in a restore. An edit of an existing row raises nothing.
2. An append scans the rest of its prefix for a live row. That finds what the first rule cannot: keys stored before entry version 5 or by a Redis command, and
   keys of another form, such as `message/é`. The append moves past the row if it can, and otherwise fails with `condition_failed`.

The counter is shared by all namespaces of a shard, and recovery assumes that it is not ahead of the time. A number more than a second ahead therefore
does not raise it, or one put of `~18446744073709551615` would exhaust it. Refusing that put instead would break programs that have such keys.

The limit first was 2 hours, to cover a source with a wrong clock. A test on real processes then backed up a cluster, put a key 7,000 s ahead into another
partition, appended, and restored the backup. The next append sorted before the lost one, so a polling reader would have seen nothing more. Raising the floor of
a recovery by the limit only shifts every counter by it, so the limit must be below the duration of a recovery. Rows from a source whose clock is further
ahead now block their own prefix until the time reaches them, and protect no later append if they are deleted before that.

One gap remains. A shard into which no appended row is imported does not know of the source's counter. A reader's cursor is then invalid if its whole
history was deleted before the export.

## Cost

The scan is most of it. It cannot use Bloom filters, and it drains the shard's write buffer if that has the partition.

| | Put | Append |
| --- | --- | --- |
| `BenchmarkAppend`, one write per batch, one partition | 5.0 to 5.1 µs | 16 to 18 µs |
| The same, 5,000 partitions with 150 MB | 4.9 to 5.1 µs | 31 to 34 µs |
| 32 writers and a reader on one partition, a local cluster on 4 shared cores | 16,300 to 17,500 a second | 14,100 to 15,000 a second |

An atomic batch of 10,000 appends took 56 ms over HTTP. Without the scan an append would cost about as much as a put, but could silently land before an
existing row. Data larger than memory was not measured; there the scan reads a block per level.

## The result

The sort key travels in `Result.value`, like the value of an increment. A new field would have enlarged every result, and needed its own handling wherever a result
is measured, relayed or redacted. The prefix can be user data, so the record of an opaque ID keeps the key for 24 hours and then answers `result_expired`.
For batch order an append covers its prefix, and for quorum reads its partition, because neither knows the key in advance.
