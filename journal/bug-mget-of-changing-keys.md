# `MGET` across partitions is refused while several of its keys change

**Found by** the model-run test of the Redis libraries. **Open.**

**Symptom.** Beside up to 1,000 `EXPIRE` per second on 2,000 sessions, 5 of 10 `MGET` of all of them got `UNAVAILABLE`, in one run. No reply was wrong, and `--cross-partition=split` serves them.

**Cause.** A reply must have held at one moment. Shards share no clock, and a row keeps no earlier version, so the only proof is a stretch of two reads without a change, or of three with one.

**Why it stays.** None of these was built.

| Option | Verdict |
| --- | --- |
| Compare values instead of versions | A key can change and change back between the reads, so the reply need never have held |
| Read only the changed keys again | That proves nothing about the others meanwhile |
| Hold back the sidecar's own writes | It stalls them, and other sidecars still write |
| A second fingerprint that ignores changes of expiry | It needs a new counter in the commit path or a new field in each row. It covers `touch`, but not `SET` |
| Snapshots or locks across shards | The general fix, and a new protocol in which one reader can delay every shard |

**Test.** `redis/check_large_mget.py` in `test/knownissues`.
