# During an upgrade, `drain --wait` never ended for a node whose disk was replaced

**Found by** the model-run test of operations.

**Symptom.** The node was empty within seconds, but the command exited with 7 if a node of an earlier release gave the status.

**Cause.** Such a node lists the replaced identity as active, and the wait took it for the drained node's next identity.

**Fix.** Another identity that is down and empty does not count. The drained identity, or a live successor, must still be listed.

**Test.** `TestReplacedIdentityThatIsListedAsActiveDoesNotHoldUpADrain`.

**Cost.** None.
