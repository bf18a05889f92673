package storage

import (
	"context"

	"go.etcd.io/raft/v3/tracker"

	"github.com/kiwave/kvgate/internal/storage/lifecycle"
	"github.com/kiwave/kvgate/internal/storage/peer"
	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

// maxReplicatingLag is how many entries a follower may lack and still count as replicating.
const maxReplicatingLag = 64

func (n *Node) handleShardAdmin(call *transport.Call, request *wire.ShardAdminRequest) *wire.AdminResponse {
	member := n.replicas.load().byShard[request.ShardId]
	if request.NodeId != n.id || member == nil {
		return wire.NewAdminFailure(wire.CodeNotFound, "node_id=%016x has no replica of shard_id=%d here", request.NodeId, request.ShardId)
	}
	var response *wire.AdminResponse
	var pending <-chan *wire.AdminResponse
	if err := member.runTask(func() { response, pending = member.administer(request) }); err != nil {
		return wire.NewAdminFailure(wire.CodeOutcomeUnknown, "%v", err)
	}
	if pending == nil {
		return response
	}
	select {
	case response = <-pending:
		// The caller's next report must show the change.
		_ = member.runTask(member.publishReport)
		return response
	case <-call.Context().Done():
	case <-n.scope.Done():
	}
	return wire.NewAdminFailure(wire.CodeOutcomeUnknown, "the configuration change is still in flight")
}

// administer returns either the response or a channel that will receive it.
func (r *replica) administer(request *wire.ShardAdminRequest) (*wire.AdminResponse, <-chan *wire.AdminResponse) {
	switch {
	case r.isDestroyed():
		return wire.NewAdminFailure(wire.CodeNotFound, "the replica of shard_id=%d is destroyed", r.shardID), nil
	case request.GetDestroyRemovedReplica() != nil:
		if err := r.destroyIfRemoved(request.GetDestroyRemovedReplica()); err != nil {
			r.node.scope.Fail(err)
		}
	case request.GetTrustSurvivors() != nil:
		r.trustSurvivors(request.GetTrustSurvivors().LostNodeIds)
	case request.GetForceReconfiguration() != nil:
		return r.forceReconfiguration(request.GetForceReconfiguration()), nil
	case !r.canPropose():
		return wire.NewAdminFailure(wire.CodeNotLeader, "shard_id=%d is not led by this node, or is changing", r.shardID), nil
	case request.GetChangeReplicas() != nil:
		return r.changeReplicas(request.GetChangeReplicas())
	case request.GetSplitShard() != nil:
		return r.splitShard(request.GetSplitShard())
	case request.GetComputeChecksum():
		r.propose(r.leadership.Load(), &proposal{command: &wire.Command{ComputeChecksum: true}})
	case !r.transferLeadership(request.GetTransferLeadershipTo()):
		return wire.NewAdminFailure(wire.CodeConditionFailed, "replica_id=%d is not a replicating voter", request.GetTransferLeadershipTo()), nil
	}
	return &wire.AdminResponse{}, nil
}

func (r *replica) changeReplicas(step *wire.ChangeReplicas) (*wire.AdminResponse, <-chan *wire.AdminResponse) {
	next, err := planDescriptor(r.getDescriptor(), step, r.id)
	if err != nil {
		return wire.NewAdminFailure(wire.CodeConditionFailed, "shard_id=%d: %v", r.shardID, err), nil
	}
	// The controller's view may be seconds old. A change that leaves no working quorum could not be
	// undone, because undoing it needs one.
	if !next.HasQuorum(func(member *wire.Replica) bool { return r.isReplicating(member.Id) }) {
		return wire.NewAdminFailure(wire.CodeConditionFailed, "shard_id=%d would have no replicating quorum", r.shardID), nil
	}
	return nil, r.proposeDescriptor(next)
}

// isReplicating reports whether a replica is live and close to the leader's commit index.
func (r *replica) isReplicating(replicaID uint64) bool {
	if replicaID == r.id {
		return true
	}
	progress := r.getProgress(replicaID)
	return progress.State == tracker.StateReplicate && progress.Match+maxReplicatingLag >= r.status.GetCommit() &&
		r.getPeer(replicaID).IsLive()
}

// transferLeadership returns false if targetID could not take over promptly. Writes wait during a
// transfer.
func (r *replica) transferLeadership(targetID uint64) bool {
	if targetID == r.id || !r.getDescriptor().FindReplica(targetID).IsVoter() || !r.isReplicating(targetID) {
		return false
	}
	r.rawNode.TransferLeader(targetID)
	r.status = r.rawNode.BasicStatus()
	r.scheduleTick(activeTickInterval)
	return true
}

// transferToBestVoter hands the shard to the first replicating voter whose node satisfies accept.
func (r *replica) transferToBestVoter(current *leadership, accept func(*peer.State) bool) {
	for offset := range current.voters {
		voter := current.voters[(offset+int(r.shardID))%len(current.voters)]
		if accept(voter.peer.GetState()) && r.transferLeadership(voter.replicaID) {
			return
		}
	}
}

// TransferLeaderships asks other voters to take over every shard that this node leads, and waits
// until they have or ctx ends. It makes a planned shutdown invisible to clients.
func (n *Node) TransferLeaderships(ctx context.Context) {
	for ctx.Err() == nil {
		leaderCount := 0
		for _, member := range n.replicas.load().byHash {
			if current := member.leadership.Load(); current != nil && current.hasLiveQuorum() {
				leaderCount++
				member.enqueueTask(func() {
					if member.canPropose() {
						member.transferToBestVoter(member.leadership.Load(), func(*peer.State) bool { return true })
					}
				})
			}
		}
		if leaderCount == 0 || !n.scope.Sleep(lifecycle.TickInterval) {
			return
		}
	}
}
