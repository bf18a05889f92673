# Under a low quota, an import never ended during an outage

**Found by** a model-run test of the clients and connectors, as a regression of an [earlier fix](bug-import-quota-debt.md).

**How it showed.** At 15 calls/s, with two of three storage nodes dead, an import with `--retry-timeout 40s` still ran after 300 s.

**Cause.** An admitted batch that fails still counts toward the quota. Its debt gave the longest hint, which restarted the timeout, so the import renewed its
own extension.

**Fix.** A second deadline starts at the first failure that is no overload. No debt extends it, and such a failure after it ends the import.

**Test.** `TestOutageEndsTheAttemptsDespiteItsOwnQuotaDebt`.

**Cost.** Under such a quota the import notices the outage only when a batch is admitted twice, which can take one debt per lane. Two short outages that hit
the same batch more than the timeout apart end it too.
