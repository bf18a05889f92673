# A quarantine cancelled a drain

**Found by** the model-run test of operations.

**Symptom.** A draining node found a corrupt file, rejoined as active and got replicas on its failing disk. `drain --wait` waited to its end and said that the drain continued.

**Cause.** Every new identity was admitted as active, and the command waited for the old ID.

**Fix.** A new identity inherits the drain of the latest one with its name and address that is not retired. The command waits for both.

**Tests.** `TestDrainContinuesUnderNewIdentity`, `TestDrainWaitsForTheNodeThatTheClusterDrains`.

**Cost.** After a drain and a change of the disk without `node remove`, the node needs `node undrain`.
