# The dashboard showed unknown figures as zero

**Found by** the model-run test of the dashboard, in a browser.

**How it showed.** Opened while all storage nodes were down, the page said "Gateways 0" and "No call was refused" beside six gateways that refused every call.

**Cause.** The list of gateways comes from the cluster status, and the sums over no reports were shown as figures.

**Fix.** Without a status the gateway count is "unknown". Without any gateway's report, so are the traffic's totals and tables.

**Test.** `dashboard.TestPageInChromium`.

**Cost.** None.
