# All tenants' incomplete SDK requests share one account

**Found by** the model-run test of the guards.

**Symptom.** While one tenant had 48 unfinished puts of 1 MB, about 70% of another's puts of 2 MB were refused, under the empty tenant name.

**Cause.** The SDK port charged every incomplete request to one account, and its evictor judged by that account. Decoding was charged to no tenant, and for
10,000 operations whatever the request had, so a put of 4 MiB did not fit into the quarter that one tenant leaves.

**Fix.** A connection counts for its token's tenant, or without tokens for that of its latest request. Decoding is charged to that tenant, for the counted operations.
Connections without a token still share an account until their first request is complete.

**Tests.** `TestIncompleteRequestsAreChargedToTheirTenant`, `TestLargestPutIsDecodedWhileAnotherTenantHasItsShare`.

**Cost.** One more pass over the field headers of a request above 64 KiB; not measured.
