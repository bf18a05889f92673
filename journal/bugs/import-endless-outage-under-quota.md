# Under a low quota, an import never ended during an outage

**Found by** a model-run test of the clients and connectors, as a regression of an [earlier fix](import-quota-debt.md).

**How it showed.** At 15 calls/s, with two of three storage nodes dead, an import with `--retry-timeout 40s` still ran after 300 s.

**Cause.** An admitted batch that fails still counts toward the quota. Its debt gave the longest hint, which restarted the timeout, so the import renewed its
own extension. The SDK's own retry met that debt, so the import often saw only the quota's refusal.

**Fix.** The lanes share the time of the first failure since the last success, overloads aside, and such a failure more than the timeout later ends the import. Its
SDK client makes one attempt, so the import sees every failure. Two attempts failed the tester's script: one kept that time for each batch, although the lanes
take turns, and one left the SDK's retries on.

**Test.** `TestOutageEndsTheImportDespiteItsOwnQuotaDebt` and `TestImportSeesTheOutageBeforeItsQuota`.

**Cost.** Under such a quota the import notices the end of the timeout only at its next admission. Two short outages end it too if they are more than the timeout
apart and no operation succeeds between them.
