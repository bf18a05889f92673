# A partly upgraded cluster could not import an expiring hash

**Found by** the model-run test of operations, as a gap in [the fix for earlier releases](import-hash-expiry-earlier-release.md).

**Symptom.** With two of three nodes upgraded, the import of the cluster's own export retried for `--retry-timeout` and exited with 6.

**Cause.** The probe knew only an earlier leader's `invalid_argument`. An upgraded leader of a shard with entry version 3 answers `unavailable`.

**Fix.** The probe also recognizes that refusal, by its message, which the gateways of every release relay.

**Test.** `TestProbeHashExpiryDistinguishesAnUpgradeFromAnOutage`.

**Cost.** In such a cluster the probe can take one `--timeout`, during which the client library retries it.

**Removed since.** Every supported cluster has entry version 4, so the probe, the deferred `PEXPIREAT` and their tests are gone.
