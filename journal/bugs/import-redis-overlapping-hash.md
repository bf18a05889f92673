# Overlapping runs of `import-redis` mixed their reads of a hash

**Found by** a model-run test of the fixes for backups.

**How it showed.** A run was suspended within a hash of 100,000 fields. The source's values changed, a run with another checkpoint copied them, and the first
resumed. Both exited with 0, and the copy had old and new values.

**Cause.** A later part was a plain `HSET`. A list had the same fault if the other run's copy had the same length and last element.

**Fix.** A run reads back every key that it has written in several parts. If the copy differs, it deletes it and copies the key again from the source. After three
attempts it names the key and exits with 2. Whichever run writes last reads a copy at rest, so its exit code describes that copy.

| Other option, by reasoning | Verdict |
| --- | --- |
| A condition on the previous part's fields | The other run's copy can have the same ones and differ elsewhere |
| A field with the run's ID | Readers would see it |
| A condition on a row's version | Redis programs cannot test one, and a put can set a hash's expiry only from entry version 4 |
| A lock in the cluster | It does not stop the write of a suspended holder, or a run that writes the key in one part |

**Test.** `redis.TestImportRedisIsExact`, the case of another writer's parts.

**Cost.** Such a key is read once from the cluster. A client's write to it during its import is replaced by the next attempt. Not measured.
