package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"github.com/kiwave/kvgate/internal/health"
	"github.com/kiwave/kvgate/internal/kv"
	"github.com/kiwave/kvgate/internal/raftlog"
	"github.com/kiwave/kvgate/internal/storage/peer"
	"github.com/kiwave/kvgate/internal/wire"
)

// A split is a configuration entry, so it names the config_index that it expects, and no write is
// proposed while it is in flight. The child has the parent's replicas, and its log continues from that
// entry's position. See journal/splits.md.

// childCampaignDelay lets the parent's leader win the child's first election.
const childCampaignDelay = 250 * time.Millisecond

func (r *Replica) splitShard(request *wire.SplitShard) (*wire.AdminResponse, <-chan *wire.AdminResponse) {
	current := r.GetDescriptor()
	isReplicating := func(member *wire.Replica) bool { return r.isReplicating(member.Id) }
	isLeftBehind := func(member *wire.Replica) bool {
		return member.IsVoter() && !isReplicating(member) && !r.followsLog(member.Id)
	}
	switch {
	case request.ConfigIndex != current.ConfigIndex || current.IsJoint():
		return wire.NewAdminFailure(wire.CodeConditionFailed, "config_index=%d, but shard_id=%d has %d (joint=%t)",
			request.ConfigIndex, r.ShardID, current.ConfigIndex, current.IsJoint()), nil
	case !current.HashRange.IsSplitPoint(request.SplitHash):
		return wire.NewAdminFailure(wire.CodeInvalidArgument, "split_hash=%#x is not a multiple of 2^50 above %#x and at most %#x",
			request.SplitHash, current.HashRange.First, current.HashRange.Last), nil
	case slices.ContainsFunc(current.Replicas, isLeftBehind) || !current.HasQuorum(isReplicating):
		return wire.NewAdminFailure(wire.CodeConditionFailed, "shard_id=%d has a voter that is down or behind", r.ShardID), nil
	case r.leadership.Load().LacksQuorum(func(state *peer.State) bool { return state.Health.Space == health.SpaceExhausted }):
		// The child's hashes are unreadable from the proposal until its commit.
		return wire.NewAdminFailure(wire.CodeConditionFailed, "shard_id=%d has no quorum with disk space", r.ShardID), nil
	}

	next, child := current.CloneVT(), current.CloneVT()
	next.HashRange.Last = request.SplitHash - 1
	child.ShardId, child.HashRange.First, child.Splits = wire.GetChildShardID(request.SplitHash), request.SplitHash, nil
	for _, member := range child.Replicas {
		member.FirstIncarnation = r.config.Incarnation
		if member.Id != r.ID {
			member.FirstIncarnation = r.config.Peers.Get(member.NodeId).GetState().Incarnation
		}
	}
	r.proposedSplitHash.Store(request.SplitHash)
	return nil, r.proposeChange(buildConfChange(current, next, child))
}

// followsLog reports whether a follower will reach a new entry through the log, however slowly. It then applies a split
// by itself, while a snapshot from after the split would leave the child a replica to copy.
func (r *Replica) followsLog(followerID uint64) bool {
	progress, state := r.getProgress(followerID), r.members.getPeer(followerID).GetState()
	firstIndex, _ := r.log.FirstIndex() // It cannot fail.
	return state.IsLive && state.Health.Space < health.SpaceCritical && progress.State != tracker.StateSnapshot &&
		progress.Match > 0 && progress.Match+1 >= firstIndex
}

// GetLastReadableHash must precede the check that the leadership still holds. Followers can apply a
// split, and commit writes in the child, before the parent's leader has applied it, and they still confirm
// the parent's term. So the leader gives up the child's hashes when it proposes the split.
func (p *publishedState) GetLastReadableHash() uint64 {
	if splitHash := p.proposedSplitHash.Load(); splitHash != 0 {
		return splitHash - 1
	}
	return p.GetDescriptor().HashRange.Last
}

// startChild passes a shard that a committed batch has split off to its replica.
func (r *Replica) startChild(child *kv.Shard) error {
	// A restart replays the split only if it knows the commit index, which therefore precedes every
	// record of the child in the log's order.
	r.log.PersistCommit()
	s, descriptor := r.set, child.State().Shard
	r.logger.Debug("shard split", "child_shard_id", descriptor.ShardId, "config_index", descriptor.ConfigIndex)
	if s.unpairedLogs != nil {
		s.update(func(table *Table) { s.addStoredReplica(table, child) })
		return nil
	}

	key := replicaKey{descriptor.ShardId, descriptor.FindReplicaOnNode(s.config.NodeID).Id}
	member, _ := s.resolveReplica(key)
	if member == nil || member.ID != key.replicaID {
		// The child has removed its replica on this node in the meantime.
		return s.discardChild(child)
	}
	leadsParent := r.status.RaftState == raft.StateLeader
	member.enqueueTask(func() {
		if err := member.adoptChild(child, leadsParent); err != nil {
			s.config.Scope.Fail(err)
		}
	})
	return nil
}

// adoptChild gives a replica without data the state that a split has left for it.
func (r *Replica) adoptChild(child *kv.Shard, leadsParent bool) error {
	if r.shard.Load() != nil {
		return nil
	}
	if r.isDestroyed() {
		return r.set.discardChild(child)
	}
	r.replaceShard(child)
	if r.recovery != nil {
		if err := r.finishRecoveryIfCovered(); err != nil {
			return err
		}
	}
	r.scheduleTick(0)
	r.isReportOutdated = true
	if r.rawNode == nil {
		return nil
	}
	if leadsParent && r.status.GetTerm() == child.State().AppliedTerm {
		r.following.campaigns.SetLiveQuorum(true)
		r.campaign()
		return nil
	}
	r.following.campaigns.DelayFirstCampaign(r.now + childCampaignDelay)
	return r.receiveDeferredPreVote()
}

// discardChild also takes the child's hashes from the parent in the replica table.
func (s *Set) discardChild(child *kv.Shard) error {
	defer s.update(func(*Table) {})
	return s.config.Store.DiscardChild(child)
}

// awaitsSplit reports whether the replica has no data, and its hashes still belong to an ancestor on this
// node. It then ignores appends. A rejection would start a snapshot, which is refused while the ancestor
// overlaps it and is a needless copy once the split has applied.
func (r *Replica) awaitsSplit() bool {
	return r.shard.Load() == nil && r.set.GetTable().findAncestor(r.ShardID) != nil
}

// applyCommittedSplits applies the log through the last split of committed that it contains. A snapshot
// or a removal would otherwise delete the child's keys, on a replica that was counted as holding them.
func (r *Replica) applyCommittedSplits(committed *wire.ShardDescriptor) error {
	var lastIndex uint64
	for _, split := range committed.Splits {
		index := split.Child.ConfigIndex
		if index > r.GetState().GetAppliedIndex() && index <= r.getLastIndex() && r.getLogPosition(index).LogTerm == split.LogTerm {
			lastIndex = index
		}
	}
	if lastIndex == 0 {
		return nil
	}
	state := r.log.HardState()
	state.Commit = max(state.Commit, lastIndex)
	r.log.Append(state, nil, nil)
	if err := r.applyLogThrough(lastIndex); err != nil {
		return err
	}
	if r.rawNode != nil {
		r.startRaft()
	}
	return nil
}

// replayUnflushedSplits runs before the node starts. The log of a child whose split was not flushed has
// no stored shard, and pairing it with none would discard its acknowledged entries.
func (s *Set) replayUnflushedSplits() error {
	replayed := make(map[*Replica]bool)
	for hasLogWithEntries(s.unpairedLogs) {
		members := s.GetTable().ByHash
		index := slices.IndexFunc(members, func(member *Replica) bool { return !replayed[member] })
		if index < 0 {
			return nil
		}
		member := members[index]
		replayed[member] = true
		committed, _, err := member.listDescriptors()
		if err == nil {
			err = member.applyCommittedSplits(committed)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func hasLogWithEntries(logs map[uint64]*raftlog.Log) bool {
	for _, log := range logs {
		if lastIndex, _ := log.LastIndex(); lastIndex > 0 { // It cannot fail.
			return true
		}
	}
	return false
}

// mayBeDiscardedChild reports whether shardID can come from a split that a forced reconfiguration on
// this node has discarded. Its replicas on the lost nodes must get no floor from this node, or they
// would form a second group for those hashes.
func (t *Table) mayBeDiscardedChild(shardID uint64) bool {
	ancestor := t.findAncestor(shardID)
	return ancestor.GetConfigIndex() >= wire.ForcedIndexMargin && ancestor.HashRange.Contains(wire.GetSplitHash(shardID))
}

// findAncestor returns the current descriptor of the replica that the table lists as the owner of the hash
// at which shardID was split off, or nil if that is no other shard.
func (t *Table) findAncestor(shardID uint64) *wire.ShardDescriptor {
	splitHash := wire.GetSplitHash(shardID)
	if index := t.FindByHash(splitHash); index >= 0 && t.firstHashes[index] < splitHash {
		return t.ByHash[index].GetDescriptor()
	}
	return nil
}
