# At the sidecar's connection limit, Node reported an unknown outcome

**Found by** a model-run test of the packages.

**How it showed.** Without a password the package raised `OutcomeUnknownError`, and with one `CommandError`. Python raises `UnavailableError`.

**Cause.** The package ignored the first reply, which is the rejection, and took the same reply to `AUTH` for an ordinary error.

**Fix.** That error as the first reply, or during the handshake, is an `UnavailableError` for every call. A second tester found that only the first stage on a shared connection gets that
reply, so the connection keeps it for the others.

**Test.** "the sidecar's connection limit is a refusal" in clients/node/test. The tester's script passes.

**Cost.** None.
