# One `SCAN` took 1 s, and `KEYS` 20 s, whatever `--timeout` was

**Found by** the model-run test of the sidecar.

**How it showed.** Beside 900,000 foreign keys, a client with a timeout of 900 ms never got a reply to `SCAN 0` from a sidecar with `--timeout 500ms`.

**Cause.** Foreign rows are not in a page's count, so only two constant times ended these commands.

**Fix** (`resp/scan.go`). `SCAN` reads no further page after an eighth of `--timeout`. `KEYS` fails after `--timeout`, but not before 512 pages and one more per 100 rows of its own. That is over a million foreign rows,
so a short timeout refuses no `KEYS` that fits the limit of rows.

**Tests.** `TestScanReturnsWithinPartOfTimeout`, `TestKeysFailsAfterTimeoutAmongOtherNamespaces`.

**Cost.** More empty replies to `SCAN`. `KEYS` in a cluster of several million rows fails sooner. Not measured.
