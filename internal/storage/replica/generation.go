package replica

import (
	"slices"
	"time"

	"github.com/kiwave/kvgate/internal/wire"
)

// A shard that continues without lost nodes may lack entries that they committed, and must not reuse the terms,
// key versions or replica IDs of those entries. It enters a new generation instead: by force, or in three steps that
// keep every survivor's data. The waiting replicas raise their terms. The leader of such a term then raises the key
// version, and records the generation in the descriptor's next_replica_id, before it proposes any write.

// keyVersionMargin covers the writes that a survivor has missed if the clock does not. As a time it is about a second.
const keyVersionMargin = 1 << 30

// computeMinLastVersion uses the time in nanoseconds, as a restore does, because an old disk may lack the jump of an
// earlier generation. A shard takes fewer than one write per nanosecond.
func (p *publishedState) computeMinLastVersion(timeMs uint64) uint64 {
	return max(p.GetState().LastVersion+keyVersionMargin, timeMs*uint64(time.Millisecond))
}

// checkGeneration returns nil if the node knows that the lost nodes are retired, and so ignores their messages.
func (r *Replica) checkGeneration(generation uint64) *wire.AdminResponse {
	switch known := r.host.ClusterState().GetGeneration(); {
	case generation == 0:
		return wire.NewAdminFailure(wire.CodeInvalidArgument, "generation=0: run trust-survivors with the executable of this node's release")
	case known < generation:
		return wire.NewAdminFailure(wire.CodeUnavailable, "generation=%d, but the node's cluster state has %d", generation, known)
	}
	return nil
}

// raiseTerm restarts Raft in the first term of generation, in which the replica grants no vote.
func (r *Replica) raiseTerm(generation uint64) {
	if state := r.log.HardState(); state.Term/wire.ForcedTermMargin < generation {
		state.Term, state.Vote = generation*wire.ForcedTermMargin, r.ID
		r.log.Append(state, nil, nil)
		if r.rawNode != nil {
			r.updateWitness()
			r.startRaft()
		}
	}
}

// forgetLeaderIndexes follows a change of generation. The indexes that an earlier leader reported may be used again.
func (r *Replica) forgetLeaderIndexes() {
	r.following.leader.CommitIndex = 0
	r.quorumReads.leaderAppliedIndex.Store(0)
}

// enterGeneration must precede every proposal of a write. Writes wait while its configuration change is in flight.
func (r *Replica) enterGeneration() {
	current := r.leadership.Load()
	if !r.canPropose() || current.Term/wire.ForcedTermMargin <= current.Descriptor.GetGeneration() {
		return
	}
	if r.leading.versionRaiseTerm != current.Term {
		// trust-survivors has checked the release of every live replica.
		r.proposals.entryVersion = max(r.proposals.entryVersion, wire.RuleMinLastVersion.GetEntryVersion())
		inFlightCount := len(r.proposals.inFlight)
		r.propose(current, &proposal{command: &wire.Command{MinLastVersion: r.computeMinLastVersion(current.GetTimeMs(r.config.Peers.ReadClock()))}})
		if len(r.proposals.inFlight) == inFlightCount {
			r.refuseQueued(r.BuildNotLeader())
			return
		}
		r.leading.versionRaiseTerm = current.Term
	}
	if current.Descriptor.IsJoint() {
		return
	}
	next := r.members.planRetiredVoterDemotion(current.Descriptor)
	next.NextReplicaId = wire.AdvanceToGeneration(next.NextReplicaId, wire.ReplicaIDMargin, current.Term/wire.ForcedTermMargin)
	r.proposeDescriptor(next)
}

// planRetiredVoterDemotion returns a copy of current without a retired voter's vote, if the others can do without it.
// The shard then needs no controller before a survivor can restart.
func (m *memberView) planRetiredVoterDemotion(current *wire.ShardDescriptor) *wire.ShardDescriptor {
	index := slices.IndexFunc(current.Replicas, func(member *wire.Replica) bool {
		return member.IsVoter() && m.host.ClusterState().FindNode(member.NodeId).IsRetired()
	})
	if index >= 0 {
		step := &wire.ChangeReplicas{ConfigIndex: current.ConfigIndex, DemoteReplicaId: current.Replicas[index].Id}
		if next, err := planDescriptor(current, step, m.own.ID); err == nil {
			return next
		}
	}
	return current.CloneVT()
}
