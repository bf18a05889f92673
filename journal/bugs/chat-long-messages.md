# Long messages broke a user's history in the chat examples

**Found by** a model-run test of the clients.

**How it showed.** After ten messages of 900 KB, the Go backend returned 10 of the newest 20, and the Python and Node backends answered 502 for good.

**Cause.** Go ignored the cursor of a page that ended at 4 MiB. The others' `LRANGE` passed the 8 MiB of one reply, before the turn that would move the window.

**Fix.** Go follows the cursor, and all three take bodies of up to 256 KiB, so that 20 messages fit. Two `LRANGE` calls would not be one snapshot, and a
transaction has the same limit. The report's script expects 900 KB to be accepted, so it now stops at its setup.

**Test.** `TestBackendsAgreeOnInputAndRefusals`.

**Cost.** The examples answer 413 above 256 KiB instead of 1 MiB.
