package topology

import (
	"math"
	"slices"

	"github.com/kiwave/kvgate/internal/wire"
)

// Route is the most recent knowledge about one inclusive range of hashes.
type Route struct {
	First, Last uint64
	ShardID     uint64
	Term        uint64
	// LeaderNodeID is 0 if no leader is known.
	LeaderNodeID uint64
}

// Supersedes reports whether r is more recent than other, for a hash that both contain. A split's
// child has a higher ID than its parent, so a hash moves to a shard with a lower ID only when a forced
// reconfiguration discards a split.
func (r *Route) Supersedes(other *Route) bool {
	if forcedCount, otherCount := r.Term/wire.ForcedTermMargin, other.Term/wire.ForcedTermMargin; forcedCount != otherCount {
		return forcedCount > otherCount
	}
	if r.ShardID != other.ShardID {
		return r.ShardID > other.ShardID
	}
	return r.Term > other.Term
}

// RoutingTable maps every hash to a Route. It is immutable, and the order in which updates arrive
// does not change the result.
type RoutingTable struct {
	// routes is sorted and covers the hash space. A range that no shard has claimed yet has
	// wire.MetadataShardID, which every data shard supersedes.
	routes []Route
}

// NewRoutingTable returns a table that knows no data shard.
func NewRoutingTable() *RoutingTable {
	return &RoutingTable{routes: []Route{{Last: math.MaxUint64, ShardID: wire.MetadataShardID}}}
}

// Routes returns the routes in hash order. The caller must not modify them.
func (t *RoutingTable) Routes() []Route {
	return t.routes
}

// FindIndex returns the index in Routes of the route that contains hash.
func (t *RoutingTable) FindIndex(hash uint64) int {
	// slices.BinarySearchFunc would copy a Route and make an indirect call per step, for every operation.
	low, high := 0, len(t.routes)-1
	for low < high {
		if middle := (low + high) / 2; t.routes[middle].Last < hash {
			low = middle + 1
		} else {
			high = middle
		}
	}
	return low
}

// WithShards returns a table that also knows the ranges of shards, or t if it already does.
func (t *RoutingTable) WithShards(shards []*wire.ShardDescriptor) *RoutingTable {
	updated := t
	for _, shard := range shards {
		// Every leader of the descriptor has a higher term.
		term := shard.GetConfigIndex() / wire.ForcedIndexMargin * wire.ForcedTermMargin
		updated = updated.mergeRoute(t, shard.GetHashRange(), Route{ShardID: shard.GetShardId(), Term: term})
	}
	return updated
}

// WithLeaders returns a table that also knows leaders, or t if none of them is more recent.
func (t *RoutingTable) WithLeaders(leaders []*wire.ShardLeader) *RoutingTable {
	updated := t
	for _, leader := range leaders {
		if leader.GetNodeId() != 0 {
			route := Route{ShardID: leader.ShardId, Term: leader.Term, LeaderNodeID: leader.NodeId}
			updated = updated.mergeRoute(t, leader.HashRange, route)
		}
	}
	return updated
}

// mergeRoute writes route over the parts of hashRange that it supersedes. It modifies t in place,
// unless t is the published table, which it copies first. Only data shards are routed.
func (t *RoutingTable) mergeRoute(published *RoutingTable, hashRange *wire.HashRange, route Route) *RoutingTable {
	if hashRange == nil || hashRange.First > hashRange.Last || route.ShardID == wire.MetadataShardID {
		return t
	}
	for index := t.FindIndex(hashRange.First); index < len(t.routes) && t.routes[index].First <= hashRange.Last; index++ {
		existing := t.routes[index]
		if !route.Supersedes(&existing) {
			continue
		}
		if t == published {
			t = &RoutingTable{routes: slices.Clone(t.routes)}
		}
		route.First, route.Last = max(existing.First, hashRange.First), min(existing.Last, hashRange.Last)
		t.routes[index] = route
		if existing.Last > route.Last {
			after := existing
			after.First = route.Last + 1
			t.routes = slices.Insert(t.routes, index+1, after)
		}
		if existing.First < route.First {
			existing.Last = route.First - 1
			t.routes = slices.Insert(t.routes, index, existing)
		}
	}
	return t
}
