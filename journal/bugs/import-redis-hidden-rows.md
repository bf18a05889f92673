# An imported string left the rows that it replaced

**Found by** the model-run test of backup, restore, import and export.

**How it showed.** A string was copied over an SDK partition that had the empty sort key. When it expired, the old rows came back as a hash.

**Cause.** Only hashes and lists were preceded by `DEL`, and `SET` over a string left the rows that the string hid.

**Fix.** Every key is deleted first.

**Test.** `redis.TestImportRedisIsExact`, the case of hidden rows.

**Cost.** One more lookup per string. Not measured.
