# A large put stopped the nodes of 967242c during a rolling upgrade

**Found by** the model-run test of the operator's tools.

**How it showed.** After one node was upgraded, a put of 1.5 MB made the other two exit.

**Cause.** Fragments are newer than 967242c and older than entry versions, so its nodes report the same version as those that know them.

**Fix.** Below entry version 2, a leader proposes a large request whole. Splits and Redis programs are newer than that commit too, and its heartbeats
have no field that tells it from 8f21311. It was no release, so the docs name 8f21311 as the oldest for a rolling upgrade.

**Test.** It went with the [support of that release](../supported-releases.md), and so did the fix.

**Cost.** Until a cluster of 8f21311 switches its entry version, a large request delays the small ones behind it. Not measured.
