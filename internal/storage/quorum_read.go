package storage

import (
	"slices"
	"time"

	"github.com/kiwave/kvgate/internal/kv"
	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

// collectEvidence returns the answer to query, or nil if that is malformed. It does not block.
func (n *Node) collectEvidence(arena *wire.Arena, query *wire.ReadQuery) []*wire.ReadEvidence {
	if len(query.TouchHashCounts) != len(query.ShardIds) || len(query.ShardIds) > wire.MaxBatchOperations {
		return nil
	}
	table, clock, hashes := n.replicas.GetTable(), n.peers.ReadClock(), query.TouchHashes
	evidence := wire.EvidencePool.Allocate(arena, len(query.ShardIds))
	for index, shardID := range query.ShardIds {
		count := int(query.TouchHashCounts[index])
		if count > len(hashes) {
			return nil
		}
		if member := table.ByShard[shardID]; member != nil {
			member.SampleEvidence(evidence[index], hashes[:count], clock)
		}
		hashes = hashes[count:]
	}
	return evidence
}

// answerReadQuery serves e.decoded, which has no operations. Like a leader's confirmation it reads only memory,
// so it bypasses the limits and the queue.
func (n *Node) answerReadQuery(call *transport.Call, e *execution) {
	n.metrics.readQueries.Inc()
	request, response := &e.decoded, &e.response
	response.ReadEvidence = n.collectEvidence(call.Arena, request.ReadQuery)
	e.load = wire.Load{
		ResidenceUs:  uint32(time.Since(call.ReceivedAt).Microseconds()),
		ShedReport:   convertReport(n.admission.GetReport()),
		FullShardIds: n.getFullShardIDs(),
	}
	response.Load = &e.load
	if request.CachePosition != nil {
		response.CacheReport = n.completeCacheReport(&fillReport{}, request)
	}
	call.Reply(response)
	call.Arena.Release()
}

// finishQuorumRead releases the results without a confirmation. The evidence is sampled after the reads, so
// its touch index also covers the entries that were applied during them.
func (s *readSet) finishQuorumRead() {
	e := s.execution
	query := e.request.ReadQuery
	e.evidence = e.node.collectEvidence(e.call.Arena, query)
	for index := range s.shards {
		read := &s.shards[index]
		if position := slices.Index(query.ShardIds, read.replica.ShardID); position >= 0 && e.evidence != nil {
			read.evidence = e.evidence[position]
			read.describeData(read.evidence)
		}
	}
	for index, target := range s.targets {
		call, read := &s.calls[index], &s.shards[target.shardIndex]
		evidence := read.evidence
		if evidence.GetDataIndex() == 0 || call.NeedsLog || call.Hash > read.lastHash || !call.Operation.AllowsQuorumRead() {
			e.results[target.operationIndex] = read.replica.BuildNotLeader()
			continue
		}
		e.results[target.operationIndex] = call.Result
		s.recordFill(index)
		evidence.ExpiresAtMs = kv.SelectEarlierExpiry(evidence.ExpiresAtMs, call.ExpiresAtMs)
	}
	e.finishPart()
}

// describeData leaves evidence.DataIndex at 0 if no witness could prove the results current.
func (read *shardRead) describeData(evidence *wire.ReadEvidence) {
	if read.hasFailed || !evidence.IsQuorumReplica() || evidence.ConfigIndex != read.state.Shard.ConfigIndex {
		return
	}
	if read.leadership != nil && !read.superseded {
		evidence.DataIndex, evidence.LeaderTerm = read.state.AppliedIndex, read.leadership.Term
		return
	}
	evidence.DataIndex = read.replica.FindFollowerDataIndex(read.state.AppliedIndex, evidence.TouchIndex)
}
