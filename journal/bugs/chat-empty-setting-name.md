# An empty setting name locked a user out of two chat examples

**Found by** a model-run test of the clients.

**How it showed.** After the Go backend had saved a setting named `""`, the Python and Node backends answered 502 with `WRONGTYPE`.

**Cause.** A row with the empty sort key makes the partition a Redis string. Braces in a user's ID likewise gave Go and Python different partitions.

**Fix.** All three reject an empty name with 400, and accept the same user IDs.

**Test.** `TestBackendsAgreeOnInputAndRefusals`.

**Cost.** None.
