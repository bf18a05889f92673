# A removed node never learned of its removal

- **Found by** the model-run test of histories under faults. A node was cut off and removed, and then all its peers' disks were replaced. After the cut healed it kept its old state, and `status` through it advised `trust-survivors`.
- **Cause:** a node asked for the state only at its start. Afterwards peers push it, and none of its peers' identities remained.
- **Fix:** a node with no live peer polls its seeds and the known addresses in turn.
- **Test:** `TestRemovedNodeLearnsOfItsRemovalAfterAllPeersAreReplaced`.
- **Cost:** one small request a second from a node without a live peer, which includes one without replicas.
