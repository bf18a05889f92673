# In an overload of `SCAN`, admitted calls timed out

**Found by** the model-run test of recent fixes. No release had the bug: it came from [the queue of listings](keys-starves-beside-listings.md).

**How it showed.** With 1,000 connections that repeat `SCAN 0 COUNT 10000`, 884 calls got `TIMEOUT` after 2 s, and 471 advanced.

**Cause.** A page waited in that queue until its deadline, so its refusal came too late, and pages that started just before it were wasted.

**Fix.** A page is refused at once if its namespace's queue, at the mean time of recent pages, takes over 3/4 of its timeout. One that waits is refused at
7/8. In the same run no call timed out.

**Test.** `storage.TestListingsBeyondTheDeadlineAreRefusedAtOnce`.

**Cost.** A page that would have started in the last quarter of its timeout is refused.
