# The upgrade loop reverted the last node after the entry version had risen

**Found by** the model-run test of the operator's fixes.

**How it showed.** The last node started, answered, and died during its catch-up. `status --wait 1m` exited with 5, so the loop restored the previous executable,
which could no longer rejoin.

**Cause.** The exit code described only the last poll, and the loop took it to mean that the node had never started.

**Fix.** A wait exits with 5 only if none of its polls was answered, and otherwise with 7. Ending the loop's wait at the first answer with `--check-service`
was tried first, but any refusal prolongs that wait.

**Test.** `cli.TestWaitForStatusExitsAsUnavailableOnlyWithoutAnyAnswer`.

**Cost.** A node that dies between the switch and the first poll, within about half a second of its start, is still reverted. The status then names it, and the
manual has the remedy.
