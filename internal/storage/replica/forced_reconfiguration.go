package replica

import (
	"fmt"
	"math"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/kiwave/kvgate/internal/kv"
	"github.com/kiwave/kvgate/internal/wire"
)

// staleChildIndex precedes every log entry.
const staleChildIndex = 1

// forceReconfiguration replaces the shard's members with this replica and a new voter, without a
// quorum. Only an operator's command leads here.
func (r *Replica) forceReconfiguration(request *wire.ForceReconfiguration) *wire.AdminResponse {
	current := r.GetDescriptor()
	isLost := func(member *wire.Replica) bool { return slices.Contains(request.LostNodeIds, member.NodeId) }
	if failure := r.checkGeneration(request.Generation); failure != nil {
		return failure
	}
	if current.GetGeneration() >= request.Generation {
		return &wire.AdminResponse{}
	}
	if failure := r.checkForcedReconfiguration(request, isLost); failure != nil {
		return failure
	}
	if err := r.applyForcedReconfiguration(request); err != nil {
		r.config.Scope.Fail(err)
		return wire.NewAdminFailure(wire.CodeOutcomeUnknown, "%v", err)
	}
	return &wire.AdminResponse{}
}

// finishForcedReconfigurations runs before the node starts, for those that a crash has interrupted.
func (s *Set) finishForcedReconfigurations() error {
	for _, member := range s.GetTable().ByHash {
		if request := member.GetState().PendingReconfiguration; request != nil {
			if err := member.applyForcedReconfiguration(request); err != nil {
				return err
			}
		}
	}
	return nil
}

func (r *Replica) applyForcedReconfiguration(request *wire.ForceReconfiguration) error {
	if err := r.writeForcedState(request); err != nil {
		return fmt.Errorf("force the configuration of shard_id=%d: %w", r.ShardID, err)
	}
	r.logger.Warn("operator forced a new configuration", "replaced_replicas", request.Replaced.Replicas, "replicas", r.GetDescriptor().Replicas)
	r.reconcileLog()
	clear(r.members.nodeIDs)
	r.members.learnReplicas(r.GetDescriptor())
	r.following = followerState{}
	r.leading = leaderState{}
	r.committedFloor = nil
	// The floor query creates the new voter, which can vote before it has received a snapshot.
	r.restartRecovery()
	r.publishReport()
	return nil
}

// checkForcedReconfiguration returns nil if request is valid and the shard still needs it.
func (r *Replica) checkForcedReconfiguration(request *wire.ForceReconfiguration, isLost func(*wire.Replica) bool) *wire.AdminResponse {
	current, replaced := r.GetDescriptor(), request.Replaced
	target := r.host.ClusterState().FindNode(request.TargetNodeId)
	switch {
	case current == nil:
		return wire.NewAdminFailure(wire.CodeConditionFailed, "replica_id=%d has no data", r.ID)
	case replaced.GetShardId() != r.ShardID || !replaced.FindReplica(r.ID).IsVoter():
		return wire.NewAdminFailure(wire.CodeInvalidArgument, "replica_id=%d is not a voter of replaced=%v", r.ID, replaced)
	case current.ConfigIndex > replaced.ConfigIndex:
		return wire.NewAdminFailure(wire.CodeConditionFailed, "config_index=%d, but the shard has %d", replaced.ConfigIndex, current.ConfigIndex)
	case !request.OverridesQuorum && replaced.HasQuorum(func(member *wire.Replica) bool { return !isLost(member) }):
		return wire.NewAdminFailure(wire.CodeConditionFailed, "shard_id=%d has a quorum without the lost nodes", r.ShardID)
	case target == nil || target.IsRetired() || target.Id == r.config.NodeID || slices.Contains(request.LostNodeIds, target.Id):
		return wire.NewAdminFailure(wire.CodeInvalidArgument, "target_node_id=%016x is not another surviving node", request.TargetNodeId)
	case r.status.Lead != raft.None:
		return wire.NewAdminFailure(wire.CodeUnavailable, "shard_id=%d still has leader_replica_id=%d", r.ShardID, r.status.Lead)
	}
	return nil
}

// writeForcedState applies the rest of the log and then the new descriptor. The replica must never run with uncommitted
// entries applied under the old descriptor, so every batch before the last stores request as pending. The state is durable
// before the log is reset and before any other replica hears of it.
func (r *Replica) writeForcedState(request *wire.ForceReconfiguration) error {
	batch := &forcedBatch{shard: r.shard.Load(), request: request.CloneVT()}
	batch.startBatch()
	if err := r.applyLogSuffix(batch); err != nil {
		return err
	}
	batch.applySplits(request.Replaced.Splits, math.MaxUint64)
	next := batch.Descriptor()
	newReplicaID := wire.AdvanceToGeneration(request.Replaced.NextReplicaId, wire.ReplicaIDMargin, request.Generation)
	next.Replicas = []*wire.Replica{{Id: r.ID, NodeId: r.config.NodeID}, {Id: newReplicaID, NodeId: request.TargetNodeId}}
	next.NextReplicaId = newReplicaID + 1
	next.ConfigIndex = max(r.getLastIndex(), request.Replaced.ConfigIndex) + wire.ForcedIndexMargin
	term := wire.AdvanceToGeneration(r.log.HardState().Term, wire.ForcedTermMargin, request.Generation)
	if _, err := batch.Apply(next.ConfigIndex, term, nil, false); err != nil {
		return err
	}
	batch.SetDescriptor(next)
	batch.SetPendingReconfiguration(nil)
	batch.SkipVersions(r.computeMinLastVersion(uint64(max(r.config.Peers.ReadClock().WallMs, 0))) - r.GetState().LastVersion)
	if err := batch.Commit(); err != nil {
		return err
	}
	if err := r.config.Store.Flush(); err != nil {
		return err
	}
	r.set.update(func(*Table) {})
	for _, child := range batch.children {
		if err := r.startChild(child); err != nil {
			return err
		}
	}
	return nil
}

// forcedBatch also applies the splits that the survivor has not, because gateways may route to their children.
type forcedBatch struct {
	*kv.Batch
	shard *kv.Shard
	// request.Replaced follows the configuration entries of the log.
	request  *wire.ForceReconfiguration
	children []*kv.Shard
}

func (b *forcedBatch) startBatch() {
	b.Batch = b.shard.NewBatch()
	b.AllowParts(kv.IsPartFull)
	b.SetPendingReconfiguration(b.request)
}

// applySplits applies those of splits that are at or before lastIndex and still fit the hash range. The
// survivor may lack entries that precede them, so each child starts at staleChildIndex and recovers: it
// takes a snapshot if it has a quorum, and otherwise needs its own forced reconfiguration.
func (b *forcedBatch) applySplits(splits []*wire.Split, lastIndex uint64) {
	for _, split := range splits {
		if split.Child.ConfigIndex > lastIndex || !b.CanSplit(split) {
			continue
		}
		split = split.CloneVT()
		for _, member := range split.Child.Replicas {
			member.FirstIncarnation = 0
		}
		b.children = append(b.children, b.Split(split, staleChildIndex))
	}
}

// applyEntry ignores the configuration changes other than splits.
func (b *forcedBatch) applyEntry(entry *raftpb.Entry) error {
	if b.IsFull() {
		if err := b.Commit(); err != nil {
			return err
		}
		b.startBatch()
	}
	b.applySplits(b.request.Replaced.Splits, entry.GetIndex())
	if entry.GetType() == raftpb.EntryNormal {
		command, err := assembleCommand(b.Batch, entry, nil)
		if err == nil {
			_, err = b.Apply(entry.GetIndex(), entry.GetTerm(), command, false)
		}
		return err
	}
	if entry.GetIndex() <= b.request.Replaced.ConfigIndex {
		return nil
	}
	_, next, err := decodeConfigurationChange(entry, b.request.Replaced)
	if next != nil {
		b.request.Replaced = next
		b.SetPendingReconfiguration(b.request)
		b.applySplits(next.Splits, entry.GetIndex())
	}
	return err
}

// applyLogSuffix adds the commands of all unapplied entries to batch. Any of them may have been
// acknowledged, since a follower learns the commit index later than the client does.
func (r *Replica) applyLogSuffix(batch *forcedBatch) error {
	for index := r.GetState().AppliedIndex + 1; index <= r.getLastIndex(); {
		entries, err := r.log.Entries(index, r.getLastIndex()+1, maxApplyBytes)
		if err != nil {
			return err
		}
		index += uint64(len(entries))
		for _, entry := range entries {
			if err := batch.applyEntry(entry); err != nil {
				return err
			}
		}
	}
	return nil
}
