# The dashboard showed a long text key as escaped bytes

**Found by** the model-run test of the dashboard, in a browser.

**How it showed.** A Japanese hot key above 96 bytes appeared as a quoted string that ended in `\xe8`, with no mark that it was escaped.

**Cause.** Gateways truncate a key by bytes, and the split character made the rest invalid UTF-8.

**Fix.** The dashboard omits a split character at the end of a truncated key, so it is right for gateways of any release. Escaped names and keys have a mark
that is not copied with them.

**Test.** `dashboard.TestTruncatedTextKeyStaysText`, `dashboard.TestPageInChromium`. The first version of the browser test read an element that the next snapshot
had replaced.

**Cost.** None.
