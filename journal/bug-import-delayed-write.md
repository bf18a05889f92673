# A write of a failed import truncated lists after the repeated one

**Found by** the model-run test of backup, restore, import and export.

**How it showed.** One gateway was paused and the other killed during an import. The repeated import exited with 0. When the paused gateway resumed,
lists shrank from 50,000 elements to about 1,000.

**Cause.** The first run forgot the request IDs of its writes in flight. The gateway executed them later, and a list's writes are idempotent only in
order.

**Fix.** An import saves the IDs of each batch in `--state-dir` before it sends them, and removes the file once they have applied. It resolves what is
left when it fails, and every import first resolves what others have left. A live import whose write is fenced that way sends it again under a new ID,
so the directory needs no lock.

One case remains: the failed run could not reach the cluster or was killed, and the next one has another directory. The other options were only
reasoned about:

| Option | Verdict |
| --- | --- |
| An absolute deadline that storage enforces | Depends on clocks, and after SIGKILL every import would have to wait out a timeout before its first write |
| Conditions on each key's version | Needs a read per key, and a late write still revives a deleted key |
| Pending IDs as rows in the cluster | Scans, exports and the emptiness check of a restore would see them |

**Test.** `integration.TestImportIsExact`, the cases of a killed and of a concurrent import.

**Cost.** Two local fsyncs per batch, and a writable directory. With the other changes to `import`, 300,000 rows of 100 bytes took 3.3 to 3.7 s,
against 2.5 to 3.2 s for bddeed1, in three alternating runs on 4 cores and one disk that the cluster shared.
