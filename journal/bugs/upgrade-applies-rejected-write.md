# An upgraded node applied a write that the previous release had rejected

**Found by** the model-run test of the operator's tools.

**How it showed.** A gateway that was upgraded early sent an atomic batch with `set_ttl` to a leader of 8f21311, which answered 400. Upgraded replicas
applied it, and the versions of unrelated keys went backwards.

**Cause.** That leader proposes without validation, and this release applied TTL changes, initial TTLs and conditional programs at any entry version.

**Fix.** Below entry version 3, a TTL change is invalid, and the initial TTL and the conditional flag are ignored, also in the digest.

**Test.** `TestLaterWritesKeepTheirMeaningInEntryVersion1`.

**Cost.** None.
