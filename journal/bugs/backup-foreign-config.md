# Backups used the configuration of another cluster

**Found by** the model-run test of backup, restore, import and export.

**How it showed.** A node of another cluster had a dead node's address. In about one run of three, a backup or an export swapped two namespaces, or a
restore replaced the other cluster's configuration, with exit code 0.

**Cause.** Administration requests had no cluster ID, and went to any known address.

**Fix.** They name the cluster, and a node of another one refuses them. Earlier releases ignore that field, so the command also checks the ID in the
answer, and sends changes only to nodes that have just reported the right one. A namespace without an ID fails the restore.

**Test.** `backup.TestOtherClusterAtANodesAddressIsNeitherReadNorChanged` and `sim.TestAdministrationOfAnotherClusterIsRefused`.

**Cost.** One new request field. A restore asks every node for a report before each change of the configuration, which takes 2 s each beside a paused node.
