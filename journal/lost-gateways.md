# Lost gateways

A paused gateway left the storage nodes' registries after 15 s, and the status kept no trace of it. A list in the memory of the dashboard
or the controller would not outlast a restart, so the controller stores the known gateways in the cluster state.

The first version woke every gateway's watch at each change of that list. A simulation showed 100 of 100 gateways polling within 100 ms,
against a limit of 50. The state now marks the range of versions that differ only in gateways. It is a range because a controller of an
older release raises the version without knowing the mark, which must then stop applying.

An idle gateway could close before its withdrawal was sent, so a shutdown waits up to 1 s for most storage nodes to confirm it.
