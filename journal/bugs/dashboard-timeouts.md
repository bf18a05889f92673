# The dashboard did not show timeouts

**Found by** the model-run test of the dashboard, in a browser.

**How it showed.** 57% of the gets ended in 504 while the page said "0% refused" and "all healthy".

**Cause.** Gateways counted unanswered calls for Prometheus, but not in their reports to the dashboard.

**Fix.** The report has the count, and the page shows it in the calls' total and chart.

**Test.** `gateway.TestTimedOutCallsAreReported`, `dashboard.TestPageInChromium`.

**Cost.** One field in `Telemetry`. A gateway of an earlier release reports no timeouts.
