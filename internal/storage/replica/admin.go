package replica

import (
	"context"
	"slices"

	"go.etcd.io/raft/v3/tracker"

	"github.com/kiwave/kvgate/internal/health"
	"github.com/kiwave/kvgate/internal/storage/peer"
	"github.com/kiwave/kvgate/internal/wire"
)

// maxReplicatingLag is how many entries a follower may lack and still count as replicating.
const maxReplicatingLag = 64

// Administer carries out request, and waits for a configuration change until it has applied or ctx ends.
func (r *Replica) Administer(ctx context.Context, request *wire.ShardAdminRequest) *wire.AdminResponse {
	var response *wire.AdminResponse
	var pending <-chan *wire.AdminResponse
	if err := r.runTask(func() { response, pending = r.startAdminRequest(request) }); err != nil {
		return wire.NewAdminFailure(wire.CodeOutcomeUnknown, "%v", err)
	}
	if pending == nil {
		return response
	}
	select {
	case response = <-pending:
		// The caller's next report must show the change.
		_ = r.runTask(r.publishReport)
		return response
	case <-ctx.Done():
	case <-r.config.Scope.Done():
	}
	return wire.NewAdminFailure(wire.CodeOutcomeUnknown, "the configuration change is still in flight")
}

// startAdminRequest returns either the response or a channel that will receive it.
func (r *Replica) startAdminRequest(request *wire.ShardAdminRequest) (*wire.AdminResponse, <-chan *wire.AdminResponse) {
	switch {
	case r.isDestroyed():
		return wire.NewAdminFailure(wire.CodeNotFound, "the replica of shard_id=%d is destroyed", r.ShardID), nil
	case request.GetDestroyRemovedReplica() != nil:
		if err := r.destroyIfRemoved(request.GetDestroyRemovedReplica()); err != nil {
			r.config.Scope.Fail(err)
		}
	case request.GetTrustSurvivors() != nil:
		return r.trustSurvivors(request.GetTrustSurvivors()), nil
	case request.GetForceReconfiguration() != nil:
		return r.forceReconfiguration(request.GetForceReconfiguration()), nil
	case request.GetMarkCorrupt() != 0:
		return r.markCorrupt(request.GetMarkCorrupt()), nil
	case !r.canPropose():
		return wire.NewAdminFailure(wire.CodeNotLeader, "shard_id=%d is not led by this node, or is changing", r.ShardID), nil
	case request.GetChangeReplicas() != nil:
		return r.changeReplicas(request.GetChangeReplicas())
	case request.GetSplitShard() != nil:
		return r.splitShard(request.GetSplitShard())
	case request.GetComputeChecksum():
		r.propose(r.leadership.Load(), &proposal{command: &wire.Command{ComputeChecksum: true}})
	case request.GetMinLastVersion() != 0 && wire.RuleMinLastVersion.IsActive(r.GetState().EntryVersion):
		r.propose(r.leadership.Load(), &proposal{command: &wire.Command{MinLastVersion: request.GetMinLastVersion()}})
	case !r.transferLeadership(request.GetTransferLeadershipTo()):
		return wire.NewAdminFailure(wire.CodeConditionFailed, "replica_id=%d is not a replicating voter", request.GetTransferLeadershipTo()), nil
	}
	return &wire.AdminResponse{}, nil
}

func (r *Replica) changeReplicas(step *wire.ChangeReplicas) (*wire.AdminResponse, <-chan *wire.AdminResponse) {
	next, err := planDescriptor(r.GetDescriptor(), step, r.ID)
	if err != nil {
		return wire.NewAdminFailure(wire.CodeConditionFailed, "shard_id=%d: %v", r.ShardID, err), nil
	}
	// The controller's view may be seconds old. A change that leaves no working quorum could not be
	// undone, because undoing it needs one.
	if !next.HasQuorum(func(member *wire.Replica) bool { return r.isReplicating(member.Id) }) {
		return wire.NewAdminFailure(wire.CodeConditionFailed, "shard_id=%d would have no replicating quorum", r.ShardID), nil
	}
	// A needless demotion would let the loss of one more disk end the quorum.
	if demoted := r.GetDescriptor().FindReplica(step.DemoteReplicaId); step.OnlyIfUnreachable && demoted != nil && r.members.isReplicaLive(demoted) {
		return wire.NewAdminFailure(wire.CodeConditionFailed, "shard_id=%d: replica_id=%d is reachable again", r.ShardID, demoted.Id), nil
	}
	if step.DemoteReplicaId != 0 && step.PromoteReplicaId == 0 && !r.probeExhaustedVoters(step.DemoteReplicaId) {
		return wire.NewAdminFailure(wire.CodeConditionFailed, "shard_id=%d needs a voter whose disk may have no space for entries", r.ShardID), nil
	}
	done := r.proposeDescriptor(next)
	if r.proposals.change != nil && step.PromoteReplicaId == 0 {
		r.proposals.change.lostVoterID, r.isReportOutdated = step.DemoteReplicaId, true
	}
	return nil, done
}

// probeExhaustedVoters reports whether the voters other than demotedID have space, or have recently committed an entry. One that
// takes no entries still counts as replicating while none is proposed, as on a leader that has no space itself.
func (r *Replica) probeExhaustedVoters(demotedID uint64) bool {
	current := r.leadership.Load()
	if !slices.ContainsFunc(current.Voters, func(voter RemoteVoter) bool {
		return voter.replicaID != demotedID && voter.Peer.GetState().Health.Space == health.SpaceExhausted
	}) {
		return true
	}
	r.proposeMaintenance(current)
	return len(r.proposals.inFlight) == 0
}

// isReplicating reports whether a replica is live and close to the leader's commit index.
func (r *Replica) isReplicating(replicaID uint64) bool {
	if replicaID == r.ID {
		return true
	}
	progress := r.getProgress(replicaID)
	return progress.State == tracker.StateReplicate && progress.Match+maxReplicatingLag >= r.status.GetCommit() &&
		r.members.getPeer(replicaID).IsLive()
}

// transferLeadership returns false if targetID could not take over promptly. Writes wait during a
// transfer.
func (r *Replica) transferLeadership(targetID uint64) bool {
	if targetID == r.ID || !r.GetDescriptor().FindReplica(targetID).IsVoter() || !r.isReplicating(targetID) {
		return false
	}
	r.rawNode.TransferLeader(targetID)
	r.status = r.rawNode.BasicStatus()
	r.scheduleTick(activeTickInterval)
	return true
}

// transferToBestVoter hands the shard to the first replicating voter whose node satisfies accept.
func (r *Replica) transferToBestVoter(current *Leadership, accept func(*peer.State) bool) {
	for offset := range current.Voters {
		voter := current.Voters[(offset+int(r.ShardID))%len(current.Voters)]
		if accept(voter.Peer.GetState()) && r.transferLeadership(voter.replicaID) {
			return
		}
	}
}

// RequestTransfers makes every leader with a live quorum offer its shard to another voter. It returns the
// number of those leaders, and does not wait.
func (s *Set) RequestTransfers() (leaderCount int) {
	for _, member := range s.GetTable().ByHash {
		if current := member.leadership.Load(); current != nil && current.HasLiveQuorum() {
			leaderCount++
			member.enqueueTask(func() {
				if member.canPropose() {
					member.transferToBestVoter(member.leadership.Load(), func(*peer.State) bool { return true })
				}
			})
		}
	}
	return leaderCount
}
