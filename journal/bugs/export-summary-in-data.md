# An export to /dev/stdout ended with its summary

- **Found by** a model-run test of export.
- **How it showed:** `kvgate export /dev/stdout | ...` gave the rows and then `Exported 1 rows, 0.1 KiB.` With stdout redirected to a file, it failed with "already exists".
- **Cause:** only `-` counted as stdout.
- **Fix:** a path that names the same file as stdout is treated as `-`. kvbench had the same mistake: it omits its text summary if `--output`, `--html` or `--svg` is stdout, and refuses a plot on stdout beside `--output json`.
  `backup` needs a directory, `token create --file` refuses anything but a regular file, `config get` takes no path, and `credentials` writes into a directory.
- **Test:** `cli.TestExportToPathOfStdoutWritesOnlyRows`, and `TestSummaryStaysOutOfOutputOnStdout` in `cmd/kvbench`.
- **Cost:** none.
