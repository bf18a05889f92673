# An unanswered `resolve` raised an error that means "not applied"

**Found by** the model-run test of the Redis protocol.

**Symptom.** In the Python and Node packages, a `resolve` of an applied write raised `UnavailableError` while the sidecar was down, and `DeadlineExceededError` after the deadline.

**Cause.** The errors described the resolve, while the caller reads them as describing the write. Only a connection that broke after sending made the outcome unknown.

**Fix.** The outcome of a `resolve` is unknown from the start.

**Tests.** `test_refused_resolve_has_an_unknown_outcome`, and its counterpart in Node.

**Cost.** None.
