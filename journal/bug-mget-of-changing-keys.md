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

**What stays.** The chance of a proof falls exponentially with the number of changes during one read, so many more keys or writes still fail. None of these was built.

| Option | Verdict |
| --- | --- |
| Compare values instead of versions | A key can change and change back between the reads, so the reply need never have held |
| Read only the changed keys again | That proves nothing about the others meanwhile |
| Hold back the sidecar's own writes | It stalls them, and other sidecars still write |
| A second fingerprint that ignores changes of expiry | It needs a new counter in the commit path or a new field in each row. It covers `touch`, but not `SET` |
| Leaders delay writes to the keys during the reads | The general fix, but one reader can delay every shard, and the other calls of a delayed frame |
| Pin two snapshots of each shard in quick succession, and compare the keys in both | The window would not grow with the key count. It needs a protocol for snapshots that outlive a request |

**Tests.** `resp.TestMGetOfChangingKeysUsesItsWholeTimeout`, and for what stays `redis/check_large_mget.py` in `test/knownissues`, with 20,000 sessions.
