# The lookup that the CLI advised asked the wrong namespace

**Found by** the model-run tests of the SDK and of the operator's tools, independently.

**How it showed.** After exit code 6 in the namespace `billing`, the printed `kvgate lookup` answered `not_applied` for a write that had applied.

**Cause.** The advice had only the request ID, whose scope is one cluster, namespace and partition. Its quotes also left `$` active.

**Fix.** `runWrite` prints the whole command, quoted for a shell: the namespace, the partition key, the connection flags that were given, and `--resolve`, so that the answer is final.

**Test.** The unknown outcome in `internal/cli/cli_test.go`, which now expects the whole command instead of only the ID.

**Cost.** None.
