package storage

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/kiwave/kvgate/internal/kv"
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
	voters  atomic.Pointer[leadership]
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

// publishReadVoters runs on the replica's worker, whenever its log or its applied state may have changed.
func (r *replica) publishReadVoters(state *wire.ShardState) {
	published := r.quorumReads.voters.Load()
	switch {
	// A leader of entry version 1 may be of a release that ignores the time in its log when it reads.
	case r.isBelowFloor() || state.GetEntryVersion() < wire.EntryVersion2:
		r.quorumReads.voters.Store(nil)
	case published != nil && published.descriptor == state.Shard:
	case formsQuorumWithAnyVoter(state.Shard, r.id):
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

// getReadTimeMs returns the time by which a read must treat a row as possibly expired, given that of the voters'
// clocks. Another replica may have applied an entry that this one only has in its log.
func (r *replica) getReadTimeMs(timeMs uint64) uint64 {
	return max(timeMs, r.quorumReads.touches.timeMs.Load())
}

// sampleEvidence fills the fields of evidence that do not depend on a read, or leaves it empty. The touch
// index is sampled last, so it covers every change of the configuration since the other fields.
func (r *replica) sampleEvidence(evidence *wire.ReadEvidence, touchHashes []uint64, clock peer.ClockReading) {
	term, voters := r.term.Load(), r.quorumReads.voters.Load()
	if term == 0 || voters == nil {
		return
	}
	if timeMs := voters.getTimeMs(clock); timeMs != 0 {
		evidence.TimeMs = r.getReadTimeMs(timeMs)
		evidence.ReplicaId, evidence.ConfigIndex, evidence.Term = r.id, voters.descriptor.ConfigIndex, term
		evidence.TouchIndex = r.quorumReads.touches.findTouchIndex(touchHashes)
	}
}

var evidencePool wire.MessagePool[wire.ReadEvidence]

// collectEvidence returns the answer to query, or nil if that is malformed. It does not block.
func (n *Node) collectEvidence(arena *wire.Arena, query *wire.ReadQuery) []*wire.ReadEvidence {
	if len(query.TouchHashCounts) != len(query.ShardIds) || len(query.ShardIds) > wire.MaxBatchOperations {
		return nil
	}
	table, clock, hashes := n.replicas.load(), n.peers.ReadClock(), query.TouchHashes
	evidence := evidencePool.Allocate(arena, len(query.ShardIds))
	for index, shardID := range query.ShardIds {
		count := int(query.TouchHashCounts[index])
		if count > len(hashes) {
			return nil
		}
		if member := table.byShard[shardID]; member != nil {
			member.sampleEvidence(evidence[index], hashes[:count], clock)
		}
		hashes = hashes[count:]
	}
	return evidence
}

// answerReadQuery serves a request without operations. Like a leader's confirmation it reads only memory,
// so it bypasses the limits and the queue.
func (n *Node) answerReadQuery(call *transport.Call, query *wire.ReadQuery) {
	n.metrics.readQueries.Inc()
	call.Reply(&wire.Response{
		ReadEvidence: n.collectEvidence(call.Arena, query),
		Load:         &wire.Load{ResidenceUs: uint32(time.Since(call.ReceivedAt).Microseconds()), ShedReport: convertReport(n.admission.GetReport())},
	})
	call.Arena.Release()
}

// finishQuorumRead releases the results without a confirmation. The evidence is sampled after the reads, so
// its touch index also covers the entries that were applied during them.
func (s *readSet) finishQuorumRead() {
	e := s.execution
	query := e.request.ReadQuery
	e.evidence = e.node.collectEvidence(e.call.Arena, query)
	described := make([]*wire.ReadEvidence, len(s.shards))
	for index := range s.shards {
		read := &s.shards[index]
		if position := slices.Index(query.ShardIds, read.replica.shardID); position >= 0 && e.evidence != nil {
			described[index] = e.evidence[position]
			read.describeData(described[index])
		}
	}
	for index, target := range s.targets {
		call, read, evidence := &s.calls[index], &s.shards[target.shardIndex], described[target.shardIndex]
		if evidence.GetDataIndex() == 0 || call.NeedsLog || call.Hash > read.lastHash || !call.Operation.AllowsQuorumRead() {
			e.results[target.operationIndex] = read.replica.buildNotLeader()
			continue
		}
		e.results[target.operationIndex] = call.Result
		evidence.ExpiresAtMs = kv.SelectEarlierExpiry(evidence.ExpiresAtMs, call.ExpiresAtMs)
	}
	e.finishPart()
}

// describeData leaves evidence.DataIndex at 0 if no witness could prove the results current.
func (read *shardRead) describeData(evidence *wire.ReadEvidence) {
	r := read.replica
	if read.hasFailed || !evidence.IsWitness() || evidence.ConfigIndex != read.state.Shard.ConfigIndex {
		return
	}
	if read.leadership != nil && !read.superseded {
		evidence.DataIndex, evidence.LeaderTerm = read.state.AppliedIndex, read.leadership.term
		return
	}
	leaderAppliedIndex := r.quorumReads.leaderAppliedIndex.Load()
	if dataIndex := min(read.state.AppliedIndex, leaderAppliedIndex); dataIndex >= evidence.TouchIndex {
		evidence.DataIndex = dataIndex
	} else if read.state.AppliedIndex < leaderAppliedIndex {
		// A task ends the deferral of committed entries, so the gateway's next attempt finds them applied.
		r.enqueueTask(func() {})
	}
}
