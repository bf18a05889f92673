# Storage nodes built scan pages and Redis replies before reserving their memory

- **Found by** reading, and shown by four batches of 300 scans over 10,000 small rows, which took a node about 340 MiB past its bound.
- **Cause:** a request's pages were charged after all had been built, by their encoded size, a tenth of their real one. Refused pages stayed in
  the request's arena until its reply.
- **Fix:** a scan encodes its items directly, and reserves them in steps of 16 KiB before it copies them. After a refusal it only measures the rest of the page, so the
  gateway still learns the size for a second attempt. A Redis reply is reserved before it is copied from the worker's buffer; there is one worker per CPU. Reads through
  the log keep decoded items, which count with their structs. The same input peaks at 192 MiB with `--cache-size 64MiB`.
- **Tests:** `kv.TestRepliesAreReservedBeforeTheyAreCopied`, `kv.TestEncodedPagesMatchDecodedPages`.
- **Cost:** a page is copied once more, and needs no struct per row. Speed was not measured.
