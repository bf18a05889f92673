# Commands followed a stopped cluster's `cluster.json` to another cluster

- **Found by** the model-run test of the operator's tools. After `kvgate dev` ran in a second project on the same ports, `get` in the first printed the second's value, and `delete` removed its rows.
- **Cause:** the file has only addresses, and outlives its cluster.
- **Fix:** the file and the status have `cluster_id`. Commands accept only that cluster, and pass it to the SDK as `Config.ClusterID`. Removing the file at a stop would miss SIGKILL.
- **Test:** `TestCommandsRefuseAnotherClusterAtTheManifestsAddresses`.
- **Cost:** an added field. The file of an earlier release has none until its cluster starts again.
