# A write of a failed import truncated lists after the repeated one

**Found by** the model-run test of backup, restore, import and export.

**How it showed.** One gateway was paused and the other killed during an import. The repeated import exited with 0. When the paused gateway resumed,
lists shrank from 50,000 elements to about 1,000.

**Cause.** The first run forgot the request IDs of its writes in flight. The gateway executed them later, and a list's writes are idempotent only in
order.

**Fix.** Before it sends a batch, an import stores the batch's IDs in a row of a reserved partition, and deletes the row once they have applied. It
resolves what is left when it fails, and every import first resolves what others have left in the namespace. A live import whose write is fenced that
way sends it again under a new ID, so the rows need no owner. Exports and the emptiness check of a restore skip that partition.

| Other option | Verdict |
| --- | --- |
| The IDs in local files | Built first, at 3.3 to 3.7 s in the measurement below. It needed a writable directory, and missed a repeat from another machine or container |
| An absolute deadline that storage enforces | Not built. It depends on clocks, and after SIGKILL every import would have to wait out a timeout before its first write |
| Conditions on each key's version | Not built. It needs a read per key, and a late write still revives a deleted key |

**Test.** `integration.TestImportIsExact`, the cases of a killed and of a concurrent import.

**Cost.** One more commit before each batch, always on the same shard, and one reserved partition key. With the other changes to `import`, 300,000
rows of 100 bytes took 3.5 to 4.1 s, against 2.6 to 3.0 s for bddeed1, in three alternating runs on 4 cores that the cluster shared.
