# A node of the previous release erased the entry version from the cached states

**Found by** the model-run test of the operator's tools.

**Symptom.** After a `config apply` through a node of 8f21311, the status said that its replicas were "catching up", and stopped asking for its upgrade.

**Cause.** A delta copied the state field by field, so that release dropped the fields that it did not know, and the other nodes cached the result.

**Fix.** A node never lowers its cached entry version, and keeps its list of gateways when a state has lost both. A delta copies all
fields, unknown ones included, so that this release does not do the same to the next.

**Tests.** `sim.TestForwardedStateDoesNotLowerTheEntryVersion` and `topology.TestDeltaKeepsTheFieldsOfALaterRelease`.

**Cost.** One reflective shallow copy per delta, not measured.
