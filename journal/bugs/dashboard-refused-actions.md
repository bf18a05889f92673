# The dashboard showed 0% refused while every HTTP action was

**Found by** the model-run test of the dashboard, in a browser.

**How it showed.** With two of three storage nodes dead, every get got 503 and the page said "0% refused".

**Cause.** `countFirstRequest` read only the failure of the whole request, not the results of its operations.

**Fix.** An HTTP action is refused if any result of its first request is a refusal.

**Test.** `gateway.TestActionWithRefusedOperationCountsAsRefused`.

**Cost.** One pass over the results of an action's first HTTP request; not measured.
