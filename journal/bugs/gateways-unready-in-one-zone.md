# Gateways stayed unready after a recovery into one zone

**Found by** the model-run test of the operator's tools.

**Symptom.** Every shard served from the last zone, and every gateway's `/readyz` was 503.

**Cause.** A gateway that reaches one of three zones assumes that it reaches no quorum. It counted the zones of nodes without any replica too.

**Fix.** Only zones with a voter count, and the command retires the lost nodes.

**Tests.** `TestLostStateIsSuperseded` and `TestZonesWithoutVotersDoNotAffectReadiness` in `internal/testing/sim`. **Cost.** None known.
