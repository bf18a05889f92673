# A pipelining connection makes an idle gateway shed

**Found by** the model-run tests of the guards and of the SDK and HTTP API.

**Symptom.** One HTTP connection that pipelined about 100 requests a second got 67 to 83% of another tenant's requests refused, on a gateway that used 0.1 cores.

**Cause.** A request's queue delay started at the kernel's timestamp. A pipelined request waits behind its own connection's earlier requests, at its client's pace,
and the controller took that for a wait for the CPU. An SDK connection whose reader waited for unread responses did the same.

**Fix.** The delay starts no earlier than the end of the HTTP connection's previous write, or of the SDK reader's wait. So does the request's timeout.
The Redis port uses its timestamps only to rank the same connection, and needs no change.

**Not chosen.** `http.StateIdle` as the start: net/http first waits for its background reader, and so for the CPU, which is the delay to measure.
A cap on one sample: a gateway that sees few requests has only such samples of a real overload.

**Tests.** `TestPipelinedRequestHasNoQueueDelayFromItsConnection`, `TestWaitForSlowReaderIsNoQueueDelay`.

**Cost.** One clock reading per HTTP write; not measured.
