# The chat examples answered 502 for a refusal

**Found by** the model-run test of the SDK.

**How it showed.** A settings update that a quota refused got 502, which means an unknown outcome, instead of 503.

**Cause.** Only the first stage of a message mapped the error, and only for overload.

**Fix.** Every first stage maps every refusal to 503. The burst test still counts a 503 that is not an overload as a broken action.

**Test.** `TestBackendsAgreeOnInputAndRefusals`.

**Cost.** None.
