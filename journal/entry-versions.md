# Entry versions

## The problem

Reading `kv/mutation.go` and `rediscmd/program.go` showed that a replica answered an operation type or Redis program version that it did
not know with `invalid_argument`, and went on. Protobuf also drops the meaning of unknown fields silently. The first change to how a
write applies would therefore have diverged replicas during a rolling upgrade, and several such changes were due at once: the spelling
and classification of request IDs, the expiry of results, and the expiry of Redis hash fields.

## How an entry carries its version

A protobuf field alone is not enough, because the first release ignores it and applies the entry by the old rules. A versioned entry
therefore starts with the byte 1, which is an illegal protobuf tag. The first release stops there with `illegal tag 0`; this was
confirmed by starting it on the log of an upgraded node. Snapshot chunks and the store already had a version that it checks, so both
rise with the shard's entry version and not with the executable. Until then a node can go back to the first release.

The state machine follows the highest version that it has applied, and not each entry's own. A command in fragments is encoded before
the commands that overtake it, so the versions in one log are not monotonic, and the old rules must not run on converted records.

Entries of version 1 keep failing with `invalid_argument` on an unknown write. Their leader did not validate them, so a log can hold
one, and stopping would make that log impossible to replay. Stopping is safe from version 2 on only because the leader validates with
the same code. A follower validates a Redis program a second time only after it has failed, which costs the usual path nothing.

## Who raises the version

These options were compared by reasoning; only the last was built.

| Option | Why not |
| --- | --- |
| Each leader, once its replicas report the version | With more than three nodes, some shards would switch in the middle of the upgrade. A repair could then not move them to a node that is still old |
| Each leader, asking every node | Heartbeats between all pairs of nodes |
| An operator's command | Clusters would keep the old faults until someone read the changelog |
| The controller, in the cluster state | Chosen. It already polls every node |

A node that has been down for two minutes, the delay after which it is replaced, no longer counts. Otherwise one dead node would block
the fixes for good. So an old node can return to a raised cluster, and one can be added later. Sending it the entries would be safe but
harmful: it would acknowledge them, stop, and take its other shards down. The leader withholds them and snapshots, the planner gives the
node no replica, and the status says to upgrade it. A leader also does not raise its shard while one of its live replicas is old, which
covers an outage of several old nodes that outlasted the two minutes.

## Checked on real processes

Three nodes of the first release were upgraded one at a time, with one going back and forth once, while eight HTTP clients incremented
counters with opaque request IDs. All 45,739 increments returned the expected value. With the third node killed instead of upgraded, the
version rose 120 s later; the node then returned with the first release, kept running, was named by the status, and caught up once upgraded.
