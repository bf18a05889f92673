# A sidecar's certificate was valid for the gateways' public name

**Found by** the model-run test of the guards. A tenant with that key could collect the tokens of other tenants' HTTPS clients.

**Cause.** `credentials create` gave `--hosts` to every role.

**Fix.** The sidecar's certificate does not get them. `credentials renew` keeps an existing certificate's hosts, because it cannot tell which of them the sidecars' clients use. The upgrade step replaces it.

**Test.** `TestSidecarCertificateLacksTheHostsOfTheGateways`.

**Cost.** A sidecar beyond loopback needs a certificate from `credentials issue`.
