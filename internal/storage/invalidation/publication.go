package invalidation

import (
	"slices"

	"github.com/kiwave/kvgate/internal/cachelog"
	"github.com/kiwave/kvgate/internal/kv"
	"github.com/kiwave/kvgate/internal/storage/replica"
	"github.com/kiwave/kvgate/internal/wire"
)

// A published value replaces the read by which each gateway would refill a row. These limits bound what one write broadcasts.
const (
	maxPublishedRowCount   = 16
	maxPublishedValueBytes = 1 << 10
)

// startPublication follows the release of claim, whose request has applied in term. It does not block.
func (s *Service) startPublication(
	member *replica.Replica, term uint64, request *wire.Request, claim cachelog.Claim, gets []*wire.Operation,
) {
	gets = slices.DeleteFunc(gets, func(get *wire.Operation) bool { return !s.MayFill(member, request.NamespaceId, get) })
	if len(gets) > 0 {
		s.config.Scope.Spawn(func() { s.publishRows(member, term, request, claim, gets) })
	}
}

// publishRows takes gets that have passed MayFill. The log drops a value if a later write has invalidated its row.
func (s *Service) publishRows(member *replica.Replica, term uint64, request *wire.Request, claim cachelog.Claim, gets []*wire.Operation) {
	calls := make([]kv.ReadCall, len(gets))
	for index, get := range gets {
		calls[index] = kv.ReadCall{Shard: member.GetShard(), Hash: get.RoutingHash(request.ShardKey), Operation: get, Result: &wire.Result{}}
	}
	if err := s.config.Store.Read(nil, request.NamespaceId, calls, maxPublishedRowCount*2*maxPublishedValueBytes); err != nil {
		s.config.Scope.Fail(err)
		return
	}
	// The end of a leadership releases the marks of writes that may still apply.
	if current := member.GetLeadership(); current == nil || current.Term != term {
		return
	}
	for _, call := range calls {
		if call.NeedsLog || !call.Result.IsCacheable() || len(call.Result.Value) > maxPublishedValueBytes {
			continue
		}
		row := &wire.CachedRow{
			NamespaceId: request.NamespaceId, PartitionKey: call.Operation.PartitionKey, SortKey: call.Operation.SortKey,
			Value: call.Result.Value, Version: call.Result.Version, RoutingHash: call.Hash,
		}
		var generation uint64
		generation, row.InvalidatedAt, _ = claim.FindReceipt(cachelog.NewRowKey(row)).GetOutcome()
		// The keys are parts of an operation, which can be large.
		s.appender.addValue(row.CloneVT(), generation)
	}
	s.appender.flush()
}
