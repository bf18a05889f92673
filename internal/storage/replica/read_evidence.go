package replica

import (
	"sync/atomic"

	"github.com/kiwave/kvgate/internal/storage/peer"
	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

// maxPairQuorumVoters is the largest configuration in which any two voters are a quorum.
const maxPairQuorumVoters = 3

// quorumReadState is what a replica publishes for quorum reads, which a gateway validates with
// wire.ProvesCurrent. Any goroutine may read it.
type quorumReadState struct {
	// voters is nil unless the replica may give evidence. Only its descriptor and its clocks are used.
	voters  atomic.Pointer[Leadership]
	touches touchTable
	// leaderAppliedIndex is the highest index that a leader is known to have applied. A follower can apply an
	// entry before its leader does. If it served that entry, a later read from the leader would go backwards.
	leaderAppliedIndex atomic.Uint64
}

func (s *quorumReadState) raiseLeaderAppliedIndex(index uint64) {
	if index > s.leaderAppliedIndex.Load() {
		s.leaderAppliedIndex.Store(index)
	}
}

// publishReadVoters runs whenever the replica's log or its applied state may have changed.
func (r *Replica) publishReadVoters(state *wire.ShardState) {
	published := r.quorumReads.voters.Load()
	switch {
	// A leader of entry version 1 may be of a release that ignores the time in its log when it reads.
	case r.isBelowFloor() || !wire.RuleQuorumReads.IsActive(state.GetEntryVersion()):
		r.quorumReads.voters.Store(nil)
	case published != nil && published.Descriptor == state.Shard:
	case formsQuorumWithAnyVoter(state.Shard, r.ID):
		r.quorumReads.voters.Store(r.newLeadership(0, state.Shard))
	default:
		r.quorumReads.voters.Store(nil)
	}
}

func formsQuorumWithAnyVoter(descriptor *wire.ShardDescriptor, replicaID uint64) bool {
	voterCount := 0
	for _, member := range descriptor.Replicas {
		if member.IsVoter() {
			voterCount++
		}
	}
	return descriptor.FindReplica(replicaID).IsVoter() && !descriptor.IsJoint() && voterCount <= maxPairQuorumVoters
}

// GetReadTimeMs returns the time by which a read must treat a row as possibly expired, given that of the voters'
// clocks. Another replica may have applied an entry that this one only has in its log.
func (p *publishedState) GetReadTimeMs(timeMs uint64) uint64 {
	return max(timeMs, p.quorumReads.touches.timeMs.Load())
}

// SampleEvidence fills the fields of evidence that do not depend on a read, or leaves it empty. The touch
// index is sampled last, so it covers every change of the configuration since the other fields.
func (p *publishedState) SampleEvidence(evidence *wire.ReadEvidence, touchHashes []uint64, clock peer.ClockReading) {
	term, voters := p.term.Load(), p.quorumReads.voters.Load()
	if term == 0 || voters == nil {
		return
	}
	if timeMs := voters.GetTimeMs(clock); timeMs != 0 {
		evidence.TimeMs = p.GetReadTimeMs(timeMs)
		evidence.ReplicaId, evidence.ConfigIndex, evidence.Term = p.ID, voters.Descriptor.ConfigIndex, term
		evidence.TouchIndex = p.quorumReads.touches.findTouchIndex(touchHashes)
	}
}

// GetReadVoters returns the voters whose clocks give the time of a quorum read, or nil unless the replica may serve one.
func (p *publishedState) GetReadVoters() *Leadership {
	if p.GetState().GetIsCorrupt() {
		return nil
	}
	return p.quorumReads.voters.Load()
}

// FindFollowerDataIndex returns the index that a follower may claim for data that it read at appliedIndex, or 0
// if that is below touchIndex.
func (r *Replica) FindFollowerDataIndex(appliedIndex, touchIndex uint64) uint64 {
	leaderAppliedIndex := r.quorumReads.leaderAppliedIndex.Load()
	if dataIndex := min(appliedIndex, leaderAppliedIndex); dataIndex >= touchIndex {
		return dataIndex
	}
	if appliedIndex < leaderAppliedIndex {
		// A task ends the deferral of committed entries, so the gateway's next attempt finds them applied.
		r.enqueueTask(func() {})
	}
	return 0
}

// HandleConfirmTerms answers from published terms, without waking any replica. A replica publishes
// a term before it sends a vote in it, and publishes none until it knows its floor.
func (s *Set) HandleConfirmTerms(call *transport.Call, request *wire.ConfirmTermsRequest) {
	response := &wire.ConfirmTermsResponse{Confirmed: make([]bool, len(request.ShardIds)), TimeMs: uint64(max(s.config.Peers.ReadClock().WallMs, 0))}
	if s.config.Peers.IsAddressedHere(request.Envelope) && len(request.ReplicaIds) == len(request.ShardIds) && len(request.Terms) == len(request.ShardIds) {
		response.CachePosition = s.host.GetCachePosition()
		table := s.GetTable()
		for index, shardID := range request.ShardIds {
			if member := table.ByShard[shardID]; member != nil && member.ID == request.ReplicaIds[index] {
				term := member.term.Load()
				response.Confirmed[index] = term != 0 && term <= request.Terms[index]
			}
		}
	}
	call.Reply(response)
}
