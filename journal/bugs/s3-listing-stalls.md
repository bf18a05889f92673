# A stalled S3 listing hung a backup for good

**Found by** a model-run test of the operator's tools.

**How it showed.** Behind a proxy that sent half of one listing, `backup` still ran after 420 s, with no manifest. A listing whose connection closed in the body
ended the backup at once.

**Cause.** Listings and deletions had no deadline, and the S3 library does not retry a failure in a response's body.

**Fix.** The HTTP transport reads the response to every request with a query, within a minute, so the library's retries cover it. That needs no assumption on
the order of a listing. Deletions have the timeout of transfers.

**Test.** `TestListingSurvivesACutResponse` and `TestStalledListingTimesOut`.

**Cost.** Each page is held in memory once more while it is parsed.
