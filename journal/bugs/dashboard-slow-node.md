# The dashboard showed a slow node as active

**Found by** the model-run test of the dashboard, in a browser.

**How it showed.** `kvgate status` named a node as slow, and the page did not.

**Cause.** The page never read a node's `condition`.

**Fix.** The totals count the nodes that have one, and the table lists them after the unreachable ones, with the condition.

**Test.** `dashboard.TestPageInChromium`.

**Cost.** None.
