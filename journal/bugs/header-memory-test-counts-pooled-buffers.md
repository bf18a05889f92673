# The test of header memory depended on the tests before it

**Found by** the model-run search for flaky tests.

**How it showed.** Run alone, `TestWaitingRequestHoldsNoHeaders` failed: "large headers add 11314 bytes to a connection, expected at most 10240".

**Cause.** The test, not the product. It collected garbage once before it read the heap. A `sync.Pool` keeps its contents through one collection, so the baseline could
contain the 10 KB of `net/http` buffers of each earlier connection. The same connection measured 4 KB or 15 KB, depending on what ran before and on the collector's timing.

**Fix.** Each reading follows two collections. In 8 runs, large headers added -143 to 451 bytes; without `dropHeaders`, about 30,000. The limit is unchanged.

**Test.** `TestWaitingRequestHoldsNoHeaders`.

**Cost.** None.
