# A revoked token still read and wrote over HTTP

**Found by** the model-run test of the guards. It sent a batch's headers, revoked the token, and sent the body 15 s later. The batch ran.

**Cause.** A request was authenticated once, before its body, and a revocation closes only binary connections.

**Fix.** The token or password is checked again before each execution, which covers pauses and a scan's later rounds. The execution's context is the grant's, which a revocation cancels
before the gateway confirms it, so a batch's later stages do not start. Closing the connection instead would fail other tenants' requests behind a proxy.

**Tests.** `TestTokenIsCheckedAgainAfterTheBody`, `TestRevocationCancelsAnExecution`, `TestOnlyARevocationCancelsAGrant`.

**Cost.** A second hash for each request; not measured.
