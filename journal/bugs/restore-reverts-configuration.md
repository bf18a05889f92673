# A paused restore reverted a later configuration

**Found by** a model-run test of the fixes for backups.

**How it showed.** A restore was suspended after its last load. Another finished it, and a tenant was added. The first resumed, removed the tenant and exited with 0.

**Cause.** It applied the backup's settings on top of the current revision, whether or not the shards were still locked.

**Fix.** It checks the locks between the fetch of the revision and the conditional change.

**Test.** `sim.TestOverlappingRestoreKeepsALaterConfiguration`.

**Cost.** One more call per shard. Not measured.
