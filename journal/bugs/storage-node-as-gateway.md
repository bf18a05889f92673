# The SDK used a storage node as a gateway

**Found by** a model-run test of the operator's tools.

**How it showed.** In a cluster without TLS, with storage nodes as seeds or at a gateway's former address and no gateway up, existing keys read as absent, and acknowledged puts
were gone once a gateway returned. Later backups failed `verify`.

**Cause.** The SDK falls back to its seeds, and both roles serve `METHOD_EXECUTE`. A client's request has a namespace name and no ID, and ID 0 is that of the metadata, so the node stored the rows there.

**Fix.** A storage node refuses a request that names a namespace and has no ID, as `unavailable`. That also protects the SDKs of earlier releases.

**Test.** `TestStorageNodeDoesNotActAsGateway`.

**Cost.** None.
