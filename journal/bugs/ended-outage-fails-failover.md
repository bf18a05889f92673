# An outage that had ended made a later failover fail calls

**Found by** the model-run test of the sidecar's changes. The cause is in bddeed1 too, where the SDK's retry hints hid it.

**How it showed.** All storage nodes paused for 5 s and resumed in the same terms. 20 s later one was killed, and 6 to 15 of 48 writes failed within 30 ms.

**Cause.** A gateway forgot a shard's outage only after a success there, or in a newer term. For a shard that it had not used since, the next failure counted
as 25 s old, so nothing waited for the election.

**Fix.** A node's list of the shards that it serves ends their outages. When a poll returns unchanged while one of those shards has an outage, the gateway asks
for the whole list. Trusting the previous list failed `TestShardWithoutQuorumRefusesAtOnce`, because the loss of a leadership changes no digest. Ending an outage
after a second without failures was rejected: a gateway with little traffic would then hold each operation of a shard that is still down.

**Test.** `gateway.TestOutageEndsWhenItsLeaderAnnouncesTheShard`.

**Cost.** One more poll per outage and node. For up to 10 s after an outage that needed no election, a second fault can still be refused without the wait.
