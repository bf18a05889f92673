# trust-survivors loses a configuration that only a gateway of an earlier release has

**Found by** the model-run test of the fix for [reused states](reused-cluster-state.md). **Open: no fix is possible.**

**Symptom.** A change was committed while the later survivor was down, and both other metadata voters were lost. Only a gateway of an earlier release still had it, and the command replaced it.

**Why no fix is possible.** The only copy is in that process's memory, and no change to this release alters what it sends. At 8f21311 and bddeed1:

- It serves four methods: execute, probe, the list of gateways and telemetry. They carry the revision's number and the names of some namespaces in use, but no namespace ID, limit or token hash.
- Its polls of storage nodes carry only the version that it knows. Its admin port has the storage nodes' status, metrics and profiles.
- It writes no file, so its upgrade, which is a restart, erases the copy.
- Trying requests against it cannot find a revocation: the cluster keeps only the tokens' hashes, so the command has no token to try.

**Rejected.** Leaving that gateway on its revision: it must take the new state to stop using the lost nodes, and every other gateway would still lack the change. Refusing while it runs: the operator
could only stop it, which loses the same change and prolongs the outage. Both releases document this loss. The command names the gateway, so that the operator repeats the change.

**Test.** `TestExpectedFailureTrustSurvivorsLosesConfigOfOldGateway`.
