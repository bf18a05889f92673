# `MGET` across partitions is refused while several of its keys change

**Found by** the model-run test of the Redis libraries. **Partly fixed.**

**Symptom.** Beside up to 1,000 `EXPIRE` per second on 2,000 sessions, 5 of 10 `MGET` of all of them got `UNAVAILABLE`, in one run. No reply was wrong, and `--cross-partition=split` serves them.

**Cause.** A reply must have held at one moment. Shards share no clock, and a row keeps no earlier version, so the only proof is a stretch of two reads without a change, or of three with one.
The sidecar also gave up after 16 reads, with most of `--timeout` left.

**Fix.** It reads until `--timeout`. The proof is the same. Failures of 10 `MGET`, in one run each on four busy cores:

| Keys | Writes per second | With 16 reads | Until the timeout | Mean time of the latter |
| --- | --- | --- | --- | --- |
| 2,000 | 370 to 520 | 1 | 0 | 82 ms |
| 2,000 | 1,100 to 1,500 | 8 | 0 | 285 ms |
| 2,000 | 2,600 to 2,800 | 10 | 1 | 823 ms |
| 10 | 3,800 | 2 | 0 | 28 ms |

**Cost.** A command that cannot succeed reads for all of `--timeout`, one read at a time, and the rest of its pipeline waits.

**Second fix** (`kv/value_changes.go`). A change of a TTL does not count. Each shard has a table with the index of the last entry that could store a value in a partition, and a read returns that as a second fingerprint. While it stays
the same, keys can only vanish, so equal replies prove that nothing changed in between. Partitions share 2,048 slots, but a collision matters only for a key whose version has changed too. Of 10 `MGET` of 20,000 keys beside about 500 writes per second,
in one run each on four busy cores:

| Writes | Failures | Mean time |
| --- | --- | --- |
| `EXPIRE`, before | 10 | 2.1 s |
| `EXPIRE` | 0 | 166 ms |
| `EXPIRE`, and 2% `SET` | 0 | 246 ms |
| `SET` | 10 | 2.1 s |

It costs 16 KiB per replica, a hash and a store per write, and the field `Result.value_fingerprint`. The time was not measured. An earlier release leaves the field at 0, which proves nothing.

**What stays.** The chance of a proof falls exponentially with the number of values that change during one read, so many more keys or writes still fail. None of these was built.

| Option | Verdict |
| --- | --- |
| Compare values instead of versions | A key can change and change back between the reads, so the reply need never have held |
| Read only the changed keys again | That proves nothing about the others meanwhile |
| Hold back the sidecar's own writes | It stalls them, and other sidecars still write |
| Ask each shard which keys have changed, and read those again | The window shrinks to two round trips, which still fails at thousands of writes per second. It needs a new operation and a log of changes |
| Leaders delay writes to the keys during the reads | The general fix, but one reader can delay every shard, and the other calls of a delayed frame |
| Pin two snapshots of each shard in quick succession, and compare the keys in both | The window would not grow with the key count. It needs a protocol for snapshots that outlive a request |

**Tests.** `resp.TestMGetOfChangingKeysUsesItsWholeTimeout`, `TestMGetAcceptsKeysOfWhichOnlyTheTTLChanges`, those in `kv/value_changes_test.go`, and for what stays `redis/check_large_mget.py` in `test/knownissues`, with 20,000 sessions.
