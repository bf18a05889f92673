# Old and empty disks

## Problem

Raft assumes that a disk remembers what it synced. A restored copy or a torn log breaks that, and the node cannot tell. The
starting design treats every restart as an old disk: a replica asks the other voters for a floor (term and log position)
and neither campaigns nor votes for a shorter log until it has reached it.

## Where the starting design was wrong

These came from working through the protocol by hand while writing it.

1. **A floor from memory can be unreachable for good.** The design has a responder report its in-memory log, since a
   leader sends before it syncs. If that leader then loses power, nobody has the entry. It restarts, inherits the same
   floor from the replica that it told, and two of three voters refuse every candidate. Fix: the answer still describes
   the in-memory log, but it is sent only once that log is durable.
2. **A floor from a non-voter can be unreachable.** A learner may hold uncommitted entries that no voter has, and it
   cannot be elected to spread them. Fix: only the committed position of a non-voter counts.
3. **"Enough voters to intersect every quorum" is too few in a joint configuration.** The leader may be outside the set
   that answered and go on counting the old incarnation's acknowledgement. Fix: a voter needs all other voters (there are
   at most three).
4. **A write can be committed by a superseded configuration.** One acknowledgement can commit a demotion and a later
   write together, on the demoted voter and the asker only. Fix: a leader proposes no write while a configuration change
   is in flight. That costs one round trip per change.
5. **A demoted voter can win a term that the remaining two never hear of**, if it holds its own uncommitted demotion. The
   voter that elected it would not ask it for a floor. The first fix, that such a replica does not campaign, was
   **superseded**: it stopped shards (bug 1 under "Bugs found"). A demotion now goes through a joint configuration.
6. **A heartbeat's commit index can commit the wrong entries** on a follower whose old disk has a divergent suffix, not
   only panic on a short log. Fix: it counts only if the follower's log ends in the leader's term.
7. **Incarnations cannot be counters**, because the counter is on the old disk. They are random, and a node learns a
   peer's current one only from the response to its own heartbeat, so a delayed message cannot set it back.

## What it made simpler

Because any restart may be an old disk, a torn or corrupt log tail, a state machine that is ahead of its log, and an
installed snapshot are all the same case. One function (`reconcileLog`) cuts the log to fit the state, and snapshots
travel outside Raft.

A follower that lost entries is detected by the leader, not by the follower: batches are accepted only in order, so a
rejection below `Match` is proof. The leader then starts a new term, which resets `Match`.

## A lost quorum

`trust-survivors` first only ended the wait for a floor. After a demotion and the loss of one of the two remaining disks,
the survivor had every acknowledged write and could never be elected. The command now forces a configuration.

- **Not a single-voter group.** Its replica could not recover a floor. The new descriptor has the survivor and an empty
  voter, which votes at once and acknowledges after its snapshot.
- **Not a log entry.** Its index could collide with an entry that a learner or a lost node has committed. The survivor writes
  an applied state whose index, term, replica IDs and key versions are far ahead. `reconcileLog` then treats it as a snapshot,
  and the descriptor is an ordinary proof of removal for every old replica.
- **The whole log, in one batch.** A follower learns a commit index after the client, so its uncommitted suffix can be
  acknowledged. With several batches, a crash could leave that suffix applied under the old descriptor.
- **Every node that is down must be named.** An unnamed one might hold a newer descriptor with a quorum, or be the survivor of
  an earlier run.
- **The only live node cannot get a peer by a join**, which needs the metadata shard. The command admits an empty node by
  pushing a cluster state with a much higher version.

Two lost voters that never restarted remain a quorum of the old configuration, and no rule on the survivor's side can stop
them. The model does not cover any of this; `internal/testing/sim/cases_quorum_loss_test.go` does.

## A restart without a reboot

Kill one node, and restart the process of a second within the demotion delay: every shared shard was down until the first returned. The second
node's disk was intact, but it had no way to know. Now a witness in a tmpfs proves it (`internal/ackstate`, `storage/witness.go`). On `kvgate dev`, 120
puts succeeded 0.58 s after the restart, and the earlier release was still down after 12 s.

The starting design had a witness of the position, term and vote, and one recovered voter that confirms from a durable record that no later
incarnation asked it for a floor. What changed:

- **The voter's record is in its memory, not on its disk.** A durable record can itself be rolled back, and a release without witnesses would
  not update it. A process has seen, by a heartbeat, every incarnation whose query it has answered, whatever that one's release. So heartbeats
  carry the witness's random ID and its generation, which counts the processes that opened it. A voter reports the first generation of the
  unbroken run of that ID. The price is that a voter cannot confirm a process that ended before its own began.
- **Two voters that restart together cannot confirm each other.** That would also let two lost voters form a second group after `trust-survivors`.
- **The vote is not witnessed.** Recovery treats the term's vote as used anyway.
- **The answers' terms still count.** The model found this within 3,000 walks (`keep-term-when-witnessed`). A candidate sends its requests before
  it syncs, so the other two can elect it in a term that its disk never had. After a restart it would win that term again.
- **The committed configuration must be in the witnessed log.** A voter that was promoted later was never asked by the process on the other
  host, so its confirmation means nothing (`ignore-witnessed-descriptor`, written by hand; 250,000 walks missed it).
- **A leader witnesses what it commits.** The first version missed this, and could lose a committed entry. Two followers commit an entry before the leader has synced
  it; one of them has been rolled back since its acknowledgement and has the other's earlier answer; the leader restarts without the entry, trusts its
  witnessed log, and gives the rolled-back follower its second answer. Those two are then a quorum without the entry (`skip-witness-of-commit`). The leader applies only
  synced entries, so the client has no acknowledgement, but the other follower can have applied the entry. No scope
  below had an election, a write, a restart and a rollback together. The check of [quorum reads](quorum-reads.md) found it, because it needs no election to
  notice two such voters. Invalidating the record until the sync would also be safe, but a leader is often the last to sync, and its entry is usually in the page cache.
- **Two records per slot and a selector**, so that SIGKILL cannot tear one. The log's callback stores five words before it releases the responses.

System V shared memory and `/dev/shm` are erased by `RemoveIPC`, so the unit uses `RuntimeDirectory` with `RuntimeDirectoryPreserve`. A pod uses a
memory volume. A `hostPath` would outlast the pod, but the `restricted` standard forbids it. A directory that is not a tmpfs is refused, because it
could be restored together with the data. Each file names its data directory, so any node's start removes the files of deleted clusters.

The waits that remain:

| Idea | Verdict |
| --- | --- |
| Demote a silent voter after 30 s, not 2 min | Done. A reboot waits only in that time. It is not 10 s because a demotion has a price: if the first voter returns as a second fails, the shard has no quorum |
| Stop waiting for a voter once an empty node has replaced it | Unsafe. The rebooted disk may be an old copy, and the replaced disk may come back. A replacement that arrives before the reboot already causes the demotion at once |
| Stop waiting for the outgoing voter of a committed joint configuration | Unsafe. It can have been elected under the previous configuration with the old incarnation's vote (deviation 5) |

With witnesses, each restart in the model is a reboot, a restart in the same boot, or a start on another host. No violation was found in these scopes,
nor in 500,000 random walks each on 3 and 4 nodes. Turning off any one of six rules gives a recorded counterexample.

| Scope | States |
| --- | ---: |
| write, restart, rollback | 1,028,353 |
| election, rollback | 315,839 |
| election, write, rollback | 5,600,239 |
| election, restart, rollback | 26,633,013 |
| change, restart, rollback | 21,243,480 |
| election, change, restart | 11,609,817 |

## Delays after a wait

A shard stayed without a leader for seconds after the node that it awaited had returned. The only voter that could win had campaigned
while the second was recovering and dropped its pre-votes, so its backoff had reached 3.2 to 6.4 s. Dials and floor queries were not the cause. Now the backoff ends when a voter
returns, and a replica answers the last pre-vote when its recovery ends. Neither changes what a vote requires.

| End of the wait, in the simulation with 9 shards | Last election before | After |
| --- | --- | --- |
| The awaited node restarts, reaches only the candidate, or gets its link to the recovering voter back | 5.3 to 6.0 s | 0.02 to 0.38 s |

A survivor's restart also restarted the delay before a dead voter's demotion. A process that has never reached the voter now relies on the other survivor's timer.

A second voter that reboots before the demotion still waits. The third cannot tell that case from one in which the other two elected a leader and committed writes without it,
just before one died and the other was rolled back. Only a committed demotion excludes that. Demoting at once when a survivor stops on SIGTERM would be safe, but the shard would then need
that survivor even if the first voter returned, so it was not built.

## Model checking

`test/model` is an explicit-state search of one shard: Raft with separate memory and disk, stale `Match`, restarts on an
intact, older or empty disk, lost and delayed messages, floor queries, read confirmation, and demotion, promotion, swap and
removal. Its package comment lists the abstractions. It checks four properties in every state: one leader per term, no
committed entry lost or changed, no stale confirmed read, and progress once faults stop and all nodes are up. It is written
by hand from the code, so it checks the protocol and not the code; `internal/storage/recovery_test.go` covers each fix below.

### Fault assumption

Any number of nodes may restart with intact disks at any time. A disk is rolled back only while every other rolled-back
replica of the shard has reached its floor. Under that assumption no violation was found.

Beyond it **the shard can answer wrongly**. If a second replica is rolled back before the first has heard its floor, a write
that only those two held is lost silently (`concurrent-rollbacks`). If the first has heard a floor that is known to be
committed, the shard waits. If nobody knew it to be committed, the floor refresh drops it and the write is lost
(`refresh-after-concurrent-rollbacks`). That is the price of the refresh: without it, one rollback during another node's
ordinary restart stops the shard for good (`skip-floor-refresh`).

### Bugs found

Names in parentheses are traces in `test/model/testdata`.

1. **Deviation 5 stopped shards.** If only the demoted voter holds its demotion, its log is the others' floor, and it refused
   to campaign. One power loss of the leader was enough (`demote-directly-without-campaign-stuck`). With a rollback, a new
   leader's first entry could also be committed by the superseded configuration and then replaced (`...-unsafe`). Simply
   dropping the rule gives two leaders in a term (`demote-directly`). Fix: a demotion goes through a joint configuration,
   which replaces deviation 5 and costs one more round trip.
2. **A replica that missed a commit index could block every election.** The only log that reached the floor belonged to a
   promoted replica that still took itself for a learner, or a voter needed a vote under a replaced configuration
   (`skip-commit-query`). Fix: a replica with a pending configuration and no leader asks its peers what is committed.
3. **A stale `Match` went unnoticed** if the old disk had an entry of an older term at that index. The rejection hint then
   equals `Match`, and the follower never catches up (`detect-loss-by-hint-only`). Fix: a rejected index at or below `Match`
   is proof too.
4. **`trust-survivors` missed replicas below a lost node's floor**, and two of them would have passed that floor back to each
   other. Found by reading; the model has no operator. Fix: they report the unreachable nodes as awaited, and after the
   command only the survivors' own logs count.

### Which rules matter

Each row turns one rule off. The test replays the trace, and checks that the same trace is harmless with the rule on.

| Rule turned off | Result |
| --- | --- |
| Recovery; nonce; answers from memory; answers with pending descriptors; no campaign, or no vote, below the floor | committed entry lost |
| The floor term's vote is used | two leaders |
| Answers carry descriptors; all voters answer (deviation 3) | safety violation |
| No confirmation while recovering | stale read |
| No write during a change (4); heartbeat commit index (6) | committed entry lost |
| Recovering replicas answer; new term for a stale `Match`; non-voter's log (2) | no progress |
| Answer after the sync (1) | no progress, but only with the floor refresh off too |
| Answers include the responder's floor; a refresh keeps the committed floor | entry lost, only beyond the assumption |
| Incarnation fencing; random incarnations (7); answers from a tombstone | **no counterexample found** |

Fencing seems to be redundant once every voter must answer, since each answer already covers whatever a delayed message could
cause. Tombstones seem redundant because the model lets a replica ask any node. The scopes are too small to prove either.

### Scopes

Three voters unless stated. Each named fault or step happens at most once unless a count is given,
and "delay" allows one delayed message at a time.
`go test ./test/model -large` runs all of them.

| Scope | States |
| --- | ---: |
| write, restart, rollback | 28,695 |
| election, rollback | 46,759 |
| write, rollback, delay | 35,751 |
| election, write, restart | 259,893 |
| election, write, rollback | 807,609 |
| write, change, rollback | 421,710 |
| 2 voters, write, change, rollback | 168,075 |
| 4 nodes, change, restart | 723,946 |
| election, write, restart, rollback | 13,366,604 |
| election, write, rollback, delay | 26,997,529 |
| 2 elections, write, rollback | 30,262,139 |
| election, write, change, rollback | 60,741,283 |
| 2 voters, election, write, change, rollback | 11,821,820 |
| 4 nodes, write, change, rollback | 78,342,555 |
| no fencing, election, write, rollback, delay | 30,355,367 |
| counted incarnations, election, rollback, delay | 1,288,821 |
| no tombstone answer, 2 changes, rollback | 239,987 |

Seeded random walks allow 3 elections, 2 writes, 3 changes, 3 restarts, 2 rollbacks and 2 delayed messages. 500,000 walks
found no violation on 3 nodes (24,125,862 steps).

Random walks are weak evidence. Even with per-walk weights, 250,000 walks missed three known counterexamples (`skip-nonce`,
`omit-pending-descriptor`, `demote-directly`), which are written by hand.

Not covered: adding a learner, five voters, splits, log compaction, pre-votes and all timing.
