# One address of another cluster redirected commands, gateways and clients

- **Found by** the model-run test of the operator's tools. A replaced disk started once with another cluster's seeds. `status --check` with all three addresses then exited 0 for that
  cluster, and 4 or 5 of 15 gateway restarts answered 404 for an acknowledged write.
- **Cause:** commands, gateways, `Dial` and empty storage nodes each took the first address that answered, and compared none.
- **Fix:** package `seeds` has one rule for all: more than half of the answers. A command keeps the selected ID for its later requests. An address that fails keeps its vote.
  A gateway or sidecar without a cluster reports no status. A node whose directory contradicts its seeds logs a warning.
- **Rejected:** refusing any disagreement, because one reused address would then stop every start in the fleet. Counting a silent address for a cluster that lists it,
  because a process that has outlived its cluster lists the addresses of the new one.
- **Limit:** if only the wrong address answers, it decides. A starting process cannot tell that from the dead seeds that it must tolerate. The release 8f21311 names no
  cluster to commands and clients, so its servers vote as described in [gateways-without-vote.md](gateways-without-vote.md).
- **Test:** `internal/seeds`, `cases_seeds_test.go` in `internal/testing/sim`, `connection_test.go` in `internal/cli`.
- **Cost:** a start asks up to 5 or 16 addresses, not one. If silent addresses leave no majority, it waits 1 s, and a command 2 s. Commands that change something fetch the status once more. Not measured.
