# An outdated gateway answered a final 401 for a valid token

**Found by** reading, after the same fix for namespaces. `token create` does not wait for a gateway that is cut off from the storage nodes, and clients do not retry a 401 elsewhere.

**Fix.** For an unknown token, the gateway asks the nodes of the metadata shard for a later configuration. It answers 401 if a majority has none, and otherwise 503. Concurrent
callers share one query, at most about two per 20 ms, because they need no credential.

**Tests.** `TestUnknownTokenIsRejectedOnlyUnderACurrentPolicy`, `TestConfigIsConfirmedOnlyByAMajorityWithoutALaterOne`.

**Cost.** Rejecting an unknown token takes up to 20 ms and a round trip. While the metadata shard has no majority, a wrong token gets 503.
