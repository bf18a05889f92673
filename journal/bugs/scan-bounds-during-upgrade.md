# A scan returned rows outside its bounds during an upgrade

- **Found by** the model-run test of the operator's tools. `scan --start b --end d` printed all five rows while storage nodes of 8f21311 answered.
- **Cause:** that release ignores `start_key` and `end_key`, and nothing checked the page.
- **Fix:** the SDK and the gateway both remove the rows outside the bounds, since either may be the only new process, and end the scan past the far bound.
- **Test:** `TestScanKeepsBoundsThatStorageIgnores`, `TestScanPageIsClippedToItsBounds`.
- **Cost:** up to two comparisons per row of a scan with bounds. An old node also reads the rows before the near bound, which gives empty pages. Not measured.
