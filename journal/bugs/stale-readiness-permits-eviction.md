# A rolling restart in Kubernetes could evict a node up to 5 s after another had failed

**Found by** reading, when [the manifests](../packaging.md) were written.

**Cause.** `roll-storage` relied on the pods' readiness, which is as old as the last probe.

**Fix.** It runs `kvgate status --check` in the pod right before evicting it. A status never describes a time before its request.

**What remains.** No check is atomic with the eviction, so a node can still fail between the two. An eviction by another program, such as `kubectl drain`, has only the budget, and so the probe's 5 s.
A `preStop` hook does not close that, because the grace period ends its wait. A shorter period only narrows it, and each probe collects a report from every node. Only an admission webhook on
evictions could ask for a current status, and that is another server to deploy. It would not help with a failure right after the eviction, which has the same effect, so this is a documented limit.
`sim.TestStaleReadinessPermitsSecondEviction` shows it with the manifest's period and a loop in place of the kubelet: 2 s after a power cut the status
shows the failure and the readiness does not. Stopping a second node then stops the shard until that node returns, and loses no write.

**Test.** `deploy.TestRollStorageChecksTheStatusBeforeAnEviction`, with a stub for `kubectl`. It was not run against a kubelet.

**Cost.** The script needs the right to `kubectl exec`.
