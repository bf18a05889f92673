package replica

import (
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/kiwave/kvgate/internal/health"
	"github.com/kiwave/kvgate/internal/kv"
	"github.com/kiwave/kvgate/internal/storage/peer"
	"github.com/kiwave/kvgate/internal/wire"
)

const (
	// minVoterCount rules out single-voter groups, whose replica could not recover a floor.
	minVoterCount = 2
	maxVoterCount = maxRemoteVoters - 1
)

// pendingChange is a configuration change in flight.
type pendingChange struct {
	// done has capacity 1.
	done chan *wire.AdminResponse
	// lostVoterID is the replica that the change demotes without promoting another, or 0.
	lostVoterID uint64
}

// planDescriptor returns the descriptor that results from one step, or why the step is invalid.
func planDescriptor(current *wire.ShardDescriptor, step *wire.ChangeReplicas, leaderID uint64) (*wire.ShardDescriptor, error) {
	if step.ConfigIndex != current.ConfigIndex || current.IsJoint() {
		return nil, fmt.Errorf("config_index=%d, but the shard has %d (joint=%t)", step.ConfigIndex, current.ConfigIndex, current.IsJoint())
	}
	next := current.CloneVT()
	promoted, demoted := next.FindReplica(step.PromoteReplicaId), next.FindReplica(step.DemoteReplicaId)
	switch {
	case step.AddLearnerNodeId != 0:
		if next.FindReplicaOnNode(step.AddLearnerNodeId) != nil {
			return nil, fmt.Errorf("node_id=%016x already has a replica", step.AddLearnerNodeId)
		}
		next.Replicas = append(next.Replicas, &wire.Replica{
			Id: next.NextReplicaId, NodeId: step.AddLearnerNodeId, Role: wire.RoleLearner,
			ReplacedReplicaId: step.ReplacedReplicaId, FirstIncarnation: step.FirstIncarnation,
		})
		next.NextReplicaId++
	case step.RemoveReplicaId != 0:
		removed := next.FindReplica(step.RemoveReplicaId)
		if removed == nil || removed.IsVoter() {
			return nil, fmt.Errorf("remove_replica_id=%d is not a learner", step.RemoveReplicaId)
		}
		next.Replicas = slices.DeleteFunc(next.Replicas, func(member *wire.Replica) bool { return member == removed })
	case step.PromoteReplicaId != 0 && (promoted == nil || promoted.IsVoter()):
		return nil, fmt.Errorf("promote_replica_id=%d is not a learner", step.PromoteReplicaId)
	case step.DemoteReplicaId != 0 && (!demoted.IsVoter() || demoted.Id == leaderID && (!step.MayDemoteLeader || promoted == nil)):
		return nil, fmt.Errorf("demote_replica_id=%d is the leader or not a voter", step.DemoteReplicaId)
	case promoted != nil && demoted != nil:
		promoted.Role, demoted.Role = wire.RoleVoterIncoming, wire.RoleVoterOutgoing
	case promoted != nil:
		promoted.Role = wire.RoleVoter
	case demoted != nil:
		// In a joint configuration the voter can still be elected, which the shard needs if only its
		// log reaches the others' floors, and every replica that recovers still asks it for its term.
		demoted.Role = wire.RoleVoterOutgoing
	default:
		return nil, errors.New("the change is empty")
	}
	if promoted != nil {
		promoted.ReplacedReplicaId = 0
	}
	if voterCount := len(buildConfState(next).Voters); voterCount < minVoterCount || voterCount > maxVoterCount {
		return nil, fmt.Errorf("voter_count=%d is outside %d to %d", voterCount, minVoterCount, maxVoterCount)
	}
	return next, nil
}

func buildConfState(descriptor *wire.ShardDescriptor) *raftpb.ConfState {
	state := &raftpb.ConfState{AutoLeave: new(false)}
	isJoint := descriptor.IsJoint()
	for _, member := range descriptor.GetReplicas() {
		switch member.Role {
		case wire.RoleVoter, wire.RoleVoterIncoming:
			state.Voters = append(state.Voters, member.Id)
		case wire.RoleVoterOutgoing:
			state.LearnersNext = append(state.LearnersNext, member.Id)
		case wire.RoleLearner:
			state.Learners = append(state.Learners, member.Id)
		}
		if isJoint && (member.Role == wire.RoleVoter || member.Role == wire.RoleVoterOutgoing) {
			state.VotersOutgoing = append(state.VotersOutgoing, member.Id)
		}
	}
	return state
}

// buildConfChange returns the Raft change from current to next. Leaving a joint configuration is
// the empty change. child is nil unless the change is a split.
func buildConfChange(current, next, child *wire.ShardDescriptor) *raftpb.ConfChangeV2 {
	change := &raftpb.ConfChangeV2{
		Context: mustAppendMessage(nil, &wire.ConfigurationChange{ExpectedConfigIndex: current.ConfigIndex, Shard: next, Child: child}),
	}
	if current.IsJoint() {
		return change
	}
	if next.IsJoint() {
		change.Transition = raftpb.ConfChangeTransitionJointExplicit.Enum()
	}
	add := func(changeType raftpb.ConfChangeType, replicaID uint64) {
		change.Changes = append(change.Changes, &raftpb.ConfChangeSingle{Type: &changeType, NodeId: &replicaID})
	}
	for _, member := range next.Replicas {
		switch previous := current.FindReplica(member.Id); {
		case previous != nil && previous.Role == member.Role:
		case member.Role == wire.RoleVoter || member.Role == wire.RoleVoterIncoming:
			add(raftpb.ConfChangeAddNode, member.Id)
		default:
			add(raftpb.ConfChangeAddLearnerNode, member.Id)
		}
	}
	for _, member := range current.Replicas {
		if next.FindReplica(member.Id) == nil {
			add(raftpb.ConfChangeRemoveNode, member.Id)
		}
	}
	if len(change.Changes) == 0 {
		// Raft ignores an update, whereas it takes an empty change for the end of a joint configuration.
		add(raftpb.ConfChangeUpdateNode, next.Replicas[0].Id)
	}
	return change
}

// decodeConfigurationChange returns the entry's Raft change and the descriptor that follows
// current. The descriptor is nil if the entry expects another configuration, which makes it a no-op.
func decodeConfigurationChange(entry *raftpb.Entry, current *wire.ShardDescriptor) (*raftpb.ConfChangeV2, *wire.ShardDescriptor, error) {
	change, content := &raftpb.ConfChangeV2{}, &wire.ConfigurationChange{}
	if err := proto.Unmarshal(entry.Data, change); err != nil {
		return nil, nil, err
	}
	if err := content.UnmarshalVT(change.Context); err != nil || content.ExpectedConfigIndex != current.GetConfigIndex() {
		return nil, nil, err
	}
	content.Shard.ConfigIndex = entry.GetIndex()
	if content.Child != nil {
		content.Child.ConfigIndex = entry.GetIndex()
		content.Shard.Splits = append(content.Shard.Splits, &wire.Split{Child: content.Child, LogTerm: entry.GetTerm()})
	}
	return change, content.Shard, nil
}

// findCreatingSplit returns the split that produced descriptor, or nil if another change did.
func findCreatingSplit(descriptor *wire.ShardDescriptor) *wire.Split {
	if splits := descriptor.GetSplits(); len(splits) > 0 && splits[len(splits)-1].Child.ConfigIndex == descriptor.ConfigIndex {
		return splits[len(splits)-1]
	}
	return nil
}

// listDescriptors returns the newest committed descriptor and the later ones in the log.
func (r *Replica) listDescriptors() (committed *wire.ShardDescriptor, pending []*wire.ShardDescriptor, err error) {
	committed = r.GetDescriptor()
	newest := committed
	for index := r.GetState().GetAppliedIndex() + 1; index <= r.getLastIndex(); {
		entries, err := r.log.Entries(index, r.getLastIndex()+1, maxApplyBytes)
		if err != nil {
			return nil, nil, err
		}
		index += uint64(len(entries))
		for _, entry := range entries {
			if entry.GetType() == raftpb.EntryNormal {
				continue
			}
			_, next, err := decodeConfigurationChange(entry, newest)
			switch {
			case err != nil:
				return nil, nil, err
			case next == nil:
			case next.ConfigIndex <= r.log.HardState().Commit:
				committed, newest = next, next
			default:
				pending, newest = append(pending, next), next
			}
		}
	}
	return committed, pending, nil
}

// proposeDescriptor requires canPropose. The channel receives the outcome.
func (r *Replica) proposeDescriptor(next *wire.ShardDescriptor) <-chan *wire.AdminResponse {
	return r.proposeChange(buildConfChange(r.GetDescriptor(), next, nil))
}

func (r *Replica) proposeChange(raftChange *raftpb.ConfChangeV2) <-chan *wire.AdminResponse {
	change := &pendingChange{done: make(chan *wire.AdminResponse, 1)}
	r.proposals.change = change
	if err := r.rawNode.ProposeConfChange(raftChange); err != nil {
		r.finishChange(wire.NewAdminFailure(wire.CodeUnavailable, "propose configuration change: %v", err))
	}
	r.scheduleTick(activeTickInterval)
	return change.done
}

func (r *Replica) finishChange(outcome *wire.AdminResponse) {
	if r.proposals.change != nil {
		r.proposals.change.done <- outcome
		r.proposals.change = nil
		r.proposedSplitHash.Store(0)
	}
}

// leaveJointConfiguration finishes a joint change. A leader that the change demotes hands over
// first, and its successor finishes.
func (r *Replica) leaveJointConfiguration(current *Leadership) {
	if !r.canPropose() {
		return
	}
	if current.Descriptor.FindReplica(r.ID).Role == wire.RoleVoterOutgoing {
		// A voter on a full disk would hand the shard back.
		if r.transferToBestVoter(current, func(state *peer.State) bool { return state.Health.Space < health.SpaceFull }); r.canPropose() {
			r.transferToBestVoter(current, func(*peer.State) bool { return true })
		}
		return
	}
	next := current.Descriptor.CloneVT()
	for _, member := range next.Replicas {
		switch member.Role {
		case wire.RoleVoterIncoming:
			member.Role = wire.RoleVoter
		case wire.RoleVoterOutgoing:
			member.Role = wire.RoleLearner
		default:
		}
	}
	r.proposeDescriptor(next)
}

func (r *Replica) applyConfigurationChange(entry *raftpb.Entry) error {
	change, next, err := decodeConfigurationChange(entry, r.GetDescriptor())
	if err != nil {
		return err
	}
	if next.ProvesRemoval(r.ID) {
		return r.destroyIfRemoved(next)
	}
	batch := r.shard.Load().NewBatch()
	if _, err := batch.Apply(entry.GetIndex(), entry.GetTerm(), nil, false); err != nil {
		return err
	}
	outcome, previous := wire.NewAdminFailure(wire.CodeConditionFailed, "the configuration changed in the meantime"), r.GetDescriptor()
	var child *kv.Shard
	if split := findCreatingSplit(next); split != nil {
		child = batch.Split(split, entry.GetIndex())
	}
	if next != nil {
		// A leader that applies its own demotion steps down silently, on a node that stays live.
		if previous.FindReplica(r.status.Lead).IsVoter() && !next.FindReplica(r.status.Lead).IsVoter() {
			r.following.leader.Expire(r.now)
		}
		batch.SetDescriptor(next)
		r.members.learnReplicas(next)
		outcome = &wire.AdminResponse{}
	}
	if err := batch.Commit(); err != nil {
		return err
	}
	if child != nil {
		if err := r.startChild(child); err != nil {
			return err
		}
	}
	if next != nil && r.rawNode != nil {
		r.rawNode.ApplyConfChange(change)
		// After a restart, an uncommitted demotion would make recovery wait for the demoted voter.
		r.log.PersistCommit()
		if previous.IsJoint() {
			r.deferDemotionReport(previous)
		}
		r.logger.Debug("configuration applied", "config_index", next.ConfigIndex, "replicas", next.Replicas)
	}
	r.finishChange(outcome)
	r.isReportOutdated = true
	r.leading.heartbeats.NeedsHeartbeat = true
	r.scheduleTick(0)
	return nil
}

// destroyIfRemoved deletes the replica if the committed descriptor proof no longer contains it, or
// supersedes its shard.
func (r *Replica) destroyIfRemoved(proof *wire.ShardDescriptor) error {
	isRemoved := proof.GetShardId() == r.ShardID && proof.ProvesRemoval(r.ID)
	if r.isDestroyed() || !isRemoved && !proof.Supersedes(r.GetDescriptor()) {
		return nil
	}
	if proof.GetGeneration() < r.GetDescriptor().GetGeneration() {
		// The shard has discarded the history that removed this replica.
		return nil
	}
	if isRemoved {
		if err := r.applyCommittedSplits(proof); err != nil || r.isDestroyed() {
			return err
		}
	}
	r.logger.Debug("replica removed", "config_index", proof.ConfigIndex)
	tombstone := &wire.Tombstone{ShardId: r.ShardID, ReplicaId: r.ID, Shard: proof, Floor: r.getLogPosition(r.log.HardState().Commit)}
	r.rawNode, r.recovery, r.deferred = nil, nil, deferredApply{}
	r.term.Store(0)
	r.leaderHint.Store(nil)
	r.endLeadership()
	if err := r.config.Store.DestroyShard(r.shard.Load(), tombstone); err != nil {
		return err
	}
	r.log.Destroy()
	r.log.Append(r.log.HardState(), nil, func() { r.config.Witness.ReleaseSlot(r.witness.slot) })
	r.set.update(func(table *Table) {
		delete(table.ByShard, r.ShardID)
		table.tombstones[replicaKey{r.ShardID, r.ID}] = tombstone
	})
	return nil
}
