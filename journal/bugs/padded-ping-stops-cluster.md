# A padded ping stopped a cluster whose paths all drop large packets

**Found by** the model-run test of recent fixes, with real packet filters. No release had the bug.

**Symptom.** The hosts had an MTU of 9,001 and the paths between them one of 8,500. After 14 s every call failed, although no value exceeded 5,000 bytes. Release bddeed1 failed none.

**Cause.** A peer that answered no ping of 10 KiB counted as failed, even if no quorum was free of the fault.

**Fix.** The ping (b598cff) is reverted.

**Test.** `TestLargePacketLossOnAllLinksStopsNoSmallWrite`.

**Cost.** A single node behind such a path [keeps its vote](large-packet-loss-keeps-vote.md), as in bddeed1.
