# `node drain --wait` reported an empty node at once

- **Found by** the model-run test of the operator's tools. With the ID in upper case, the command said "has no replicas" of a node with 13.
- **Cause:** the server parses the ID, but the wait compared text, and no matching node counted as drained. A node that restarted under another name passed too.
- **Fix:** the wait takes the ID from the state that the drain returns. That node must be in the status, empty, and not active again.
- **Test:** `TestDrainWaitsForTheNodeThatTheClusterDrains`.
- **Cost:** none.
