# An admin command said "Nothing was changed" after its change had applied

**Found by** the model-run test of client histories.

**Symptom.** `config apply` lost its response, a second operator applied the next revision, and the first command's retry exited with 4. By reading, a retry of
`node drain` could undo another operator's `undrain`, and one of `node remove NAME` could remove the name's next identity. Unit tests confirmed both.

**Cause.** The client returned a rejection whatever had become of its earlier attempts, and node actions had no condition.

**Fix.** `Administer` reports a rejection after an unanswered attempt as an unknown outcome. Node actions carry the version of the cluster state that the client has read,
and commit only on it, unless they change nothing. The client reads a newer version only while all its attempts were answered. A delayed attempt fails the same condition.

**Tests.** `TestRetryAfterALostResponseNeitherAppliesAgainNorDeniesTheChange`, `TestDelayedAttemptDoesNotUndoALaterChange`, `TestAnsweredAttemptsLeaveNoDoubt`.

**Cost.** One more read per node action, and a new request field. An unanswered attempt that did not apply ends with 6 if anything changed the state before its retry. A node of an
earlier release ignores the condition, so the command prefers upgraded nodes, and [checks it in place of the others](admin-retry-during-upgrade.md).
