# During an upgrade, the retry of a node command undid a later change

**Found by** a model-run test of the operator's tools, as a gap in an [earlier fix](admin-retry-denies-change.md).

**How it showed.** `node drain` lost its response, another operator ran `node undrain`, and the retry on a node of bddeed1 drained the node again and exited with 0.

**Cause.** A node of an earlier release ignores `expected_state_version`.

**Fix.** Before a retry on such a node, the command reads the cluster state and compares the version itself. If it differs, the command tries the other addresses,
and ends with 6.

**Test.** `TestRetryOnAnEarlierReleaseDoesNotUndoALaterChange`. The tester's script passes.

**Cost.** One more call per retry. If only nodes of an earlier release answer, a command whose response was lost exits with 6 although it applied. An attempt
that is delayed on its way to such a node can still apply late: that node has no condition to check, so no fix in this release is possible.
