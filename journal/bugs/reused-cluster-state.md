# After trust-survivors, state versions and namespace IDs were reused

**Found by** the model-run tests of the operator's tools and of recovery.

**Symptom.** A new namespace read the rows of a lost one. One lost node that restarted reverted the configuration, or made the survivors quarantine all data.

**Cause.** The cluster state continued from the survivors' version, revision and next namespace ID, and everything takes a higher number for newer.

**Fix.** The command publishes one state of the next generation to every live node before any shard changes. The generation is the version's high bits, so a
node of an earlier release passes it on intact, which a new field would not survive in a delta.

That state bypasses the metadata shard, whose log can hold an acknowledged change that no node has cached. The low bits keep counting changes, so
`topology.SelectNewerState` notices such a change and carries it into the generation. The same rule covers a change that commits while the command runs.

**Tests.** `TestLostStateIsSuperseded` and `TestCommittedConfigurationOutlastsGeneration` in `internal/testing/sim`.

**Cost.** The configuration revision jumps to about 2^51, and new namespace IDs to about 2^29.
