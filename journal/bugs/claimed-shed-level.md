# A claimed shedding level gets other tenants refused

**Found by** the model-run test of the guards.

**Symptom.** 13 gets a second with `shed_level = 8` turned storage stalls of 150 ms into refusals of 66 to 84% of a steady tenant's requests.

**Cause.** Gateways and storage nodes count a request of level L as exp(L) offered ones, and took the client's word for L. Also, the reference by which
an action names its tenant was the start of a token's hash, which is the token's public ID.

**Fix.** A gateway limits the claim to the highest level that it has applied to the same flow in the last 2 to 4 s, and storage nodes get that value.
The current level alone would not do, because levels vary within an action's life and the demand would be underestimated. The reference is the end of the hash.

**Tests.** `TestClaimedLevelIsLimitedToWhatTheFlowWasGiven`, `TestPublicTokenIDIsNoActionOrigin`.

**Cost.** What a client or a sidecar sheds for its own delay does not count as demand on the servers. While a flow is shed, its requests take one more lock; not measured.
During a rolling upgrade, an action that moves between old and new gateways is charged to the tenant of each request.
