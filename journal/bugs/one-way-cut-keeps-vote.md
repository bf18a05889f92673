# A node that could open no connection stopped its shards for 8 s, and stayed a voter

**Found by** the model-run test that checks recorded histories under faults.

**Symptom.** With the connections that one storage node opens to the others dropped, writes to its shards failed for 8 s. It was never demoted, so a later reboot of another voter stopped every shard.

**Cause.** A peer was live if it answered heartbeats. Every Raft message, a reply too, travels on a connection that its sender opens, so the node answered and took part in nothing.

**Fix.** A heartbeat's response says whether its sender cannot reach the caller, and the caller then treats it as failed. The pair is cut in both directions, so elections, demotion and
replacement need no new case. The same holds if heartbeats work and only the Raft channel gets no connection. The report comes 200 ms after the first heartbeat from a silent peer,
because after a restart or a partition either direction may work first.

**Rejected.** Noticing locally that a peer sends no heartbeats, which needs no new field: a peer sends none to a node that none of its replicas refers to.

**Tests.** `TestNodeCutInOneDirectionIsDemoted`, `peer.TestPeerWithoutRaftConnectionIsNotLive`, and the simulation's `one_way_cut`. On real processes no write failed after the cut, or after the reboot 45 s later.

**Cost.** One heartbeat field. A node of an earlier release does not set it, so its cut costs 8 s as before.
