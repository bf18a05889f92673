# A rolling restart in Kubernetes could evict a node up to 5 s after another had failed

**Found by** reading, when [the manifests](packaging.md) were written.

**Cause.** `roll-storage` relied on the pods' readiness, which is as old as the last probe.

**Fix.** It runs `kvgate status --check` in the pod right before evicting it. A status never describes a time before its request.

**What remains.** No check is atomic with the eviction, so a node can still fail between the two. An eviction by another program, such as `kubectl drain`, has only the budget, and so the probe's 5 s.
A `preStop` hook does not close that, because the grace period ends its wait.

**Test.** `deploy.TestRollStorageChecksTheStatusBeforeAnEviction`, with a stub for `kubectl`. It was not run against a kubelet.

**Cost.** The script needs the right to `kubectl exec`.
