package topology

import (
	"iter"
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

// maxChunkRoutes is about the square root of a large cluster's shard count, which minimizes the bytes
// that one change copies.
const maxChunkRoutes = 64

// RoutingTable maps every hash to a Route. It is immutable, and the order in which updates arrive
// does not change the result. An update shares all chunks but those that it changes.
type RoutingTable struct {
	// chunks are sorted and cover the hash space. A range that no shard has claimed yet has
	// wire.MetadataShardID, which every data shard supersedes.
	chunks []routeChunk
}

// routeChunk is a sorted run of adjacent routes.
type routeChunk struct {
	// last is the last hash of routes.
	last   uint64
	routes []Route
	// isPrivate is true while an update that has copied routes is in progress.
	isPrivate bool
}

// NewRoutingTable returns a table that knows no data shard.
func NewRoutingTable() *RoutingTable {
	return &RoutingTable{chunks: []routeChunk{{last: math.MaxUint64, routes: []Route{{Last: math.MaxUint64, ShardID: wire.MetadataShardID}}}}}
}

// Routes iterates over the routes in hash order.
func (t *RoutingTable) Routes() iter.Seq[Route] {
	return func(yield func(Route) bool) {
		for _, chunk := range t.chunks {
			for _, route := range chunk.routes {
				if !yield(route) {
					return
				}
			}
		}
	}
}

// FindRoute returns the route that contains hash. The caller must not modify it.
func (t *RoutingTable) FindRoute(hash uint64) *Route {
	chunkIndex, routeIndex := t.findIndexes(hash)
	return &t.chunks[chunkIndex].routes[routeIndex]
}

// findIndexes avoids slices.BinarySearchFunc, which would copy an element and make an indirect call
// per step, for every operation.
func (t *RoutingTable) findIndexes(hash uint64) (chunkIndex, routeIndex int) {
	for high := len(t.chunks) - 1; chunkIndex < high; {
		if middle := (chunkIndex + high) / 2; t.chunks[middle].last < hash {
			chunkIndex = middle + 1
		} else {
			high = middle
		}
	}
	routes := t.chunks[chunkIndex].routes
	for high := len(routes) - 1; routeIndex < high; {
		if middle := (routeIndex + high) / 2; routes[middle].Last < hash {
			routeIndex = middle + 1
		} else {
			high = middle
		}
	}
	return chunkIndex, routeIndex
}

// WithShards returns a table that also knows the ranges of shards, or t if it already does.
func (t *RoutingTable) WithShards(shards []*wire.ShardDescriptor) *RoutingTable {
	updated := t
	for _, shard := range shards {
		// Every leader of the descriptor has a higher term.
		term := max(shard.GetGeneration(), shard.GetConfigIndex()/wire.ForcedIndexMargin) * wire.ForcedTermMargin
		updated = updated.mergeRoute(t, shard.GetHashRange(), Route{ShardID: shard.GetShardId(), Term: term})
	}
	return updated.finishUpdate(t)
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
	return updated.finishUpdate(t)
}

// mergeRoute writes route over the parts of hashRange that it supersedes. It modifies t in place,
// unless t is the published table, which it copies first. Only data shards are routed.
func (t *RoutingTable) mergeRoute(published *RoutingTable, hashRange *wire.HashRange, route Route) *RoutingTable {
	if hashRange == nil || hashRange.First > hashRange.Last || route.ShardID == wire.MetadataShardID {
		return t
	}
	for hash := hashRange.First; ; {
		chunkIndex, routeIndex := t.findIndexes(hash)
		existing := t.chunks[chunkIndex].routes[routeIndex]
		if route.Supersedes(&existing) {
			if t == published {
				t = &RoutingTable{chunks: slices.Clone(t.chunks)}
			}
			route.First, route.Last = hash, min(existing.Last, hashRange.Last)
			t.replaceRoute(chunkIndex, routeIndex, route)
		}
		if existing.Last >= hashRange.Last {
			return t
		}
		hash = existing.Last + 1
	}
}

// replaceRoute writes route over all or part of an existing route of an unpublished table.
func (t *RoutingTable) replaceRoute(chunkIndex, routeIndex int, route Route) {
	chunk := &t.chunks[chunkIndex]
	if !chunk.isPrivate {
		chunk.routes, chunk.isPrivate = slices.Clone(chunk.routes), true
	}
	existing := chunk.routes[routeIndex]
	chunk.routes[routeIndex] = route
	if existing.Last > route.Last {
		after := existing
		after.First = route.Last + 1
		chunk.routes = slices.Insert(chunk.routes, routeIndex+1, after)
	}
	if existing.First < route.First {
		existing.Last = route.First - 1
		chunk.routes = slices.Insert(chunk.routes, routeIndex, existing)
	}
	if count := len(chunk.routes); count > maxChunkRoutes {
		lower := routeChunk{last: chunk.routes[count/2-1].Last, routes: slices.Clone(chunk.routes[:count/2]), isPrivate: true}
		chunk.routes = slices.Clone(chunk.routes[count/2:])
		t.chunks = slices.Insert(t.chunks, chunkIndex, lower)
	}
}

func (t *RoutingTable) finishUpdate(published *RoutingTable) *RoutingTable {
	if t != published {
		for index := range t.chunks {
			t.chunks[index].isPrivate = false
		}
	}
	return t
}
