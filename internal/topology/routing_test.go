package topology_test

import (
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"github.com/kiwave/kvgate/internal/topology"
	"github.com/kiwave/kvgate/internal/wire"
)

func findRoute(table *topology.RoutingTable, hash uint64) topology.Route {
	return *table.FindRoute(hash)
}

// Random overlapping claims are compared with a per-hash model, and no published table may change.
func TestRoutingTableKeepsMostRecentClaim(t *testing.T) {
	const hashCount = 400
	random := rand.New(rand.NewPCG(1, 2))
	for trial := range 20 {
		// Short claims divide the table into many chunks, and long ones span them.
		maxLength := uint64(2 << (trial % 9))
		table := topology.NewRoutingTable()
		var model [hashCount + 1]topology.Route
		for range 300 {
			first := 1 + random.Uint64N(hashCount-1)
			leader := &wire.ShardLeader{
				ShardId: 1 + random.Uint64N(4), Term: 1 + random.Uint64N(4), NodeId: random.Uint64() | 1,
				HashRange: &wire.HashRange{First: first, Last: first + random.Uint64N(min(hashCount-first, maxLength))},
			}
			previous, previousRoutes := table, slices.Collect(table.Routes())
			table = table.WithLeaders([]*wire.ShardLeader{leader})
			if !slices.Equal(slices.Collect(previous.Routes()), previousRoutes) {
				t.Fatal("WithLeaders modified its receiver")
			}
			for hash := range uint64(len(model)) {
				expected := &model[hash]
				if leader.HashRange.Contains(hash) && (leader.ShardId > expected.ShardID || (leader.ShardId == expected.ShardID && leader.Term > expected.Term)) {
					*expected = topology.Route{ShardID: leader.ShardId, Term: leader.Term, LeaderNodeID: leader.NodeId}
				}
				route := findRoute(table, hash)
				expected.First, expected.Last = route.First, route.Last
				if route != *expected || hash < route.First || hash > route.Last {
					t.Fatalf("hash=%d has route %+v, expected %+v", hash, route, *expected)
				}
			}
		}
	}
}

func TestRoutingTableIgnoresStaleAndInvalidUpdates(t *testing.T) {
	whole := &wire.HashRange{First: 1, Last: math.MaxUint64}
	shards := []*wire.ShardDescriptor{{ShardId: wire.MetadataShardID, HashRange: &wire.HashRange{}}, {ShardId: 1, HashRange: whole}}
	table := topology.NewRoutingTable().WithShards(shards).WithLeaders([]*wire.ShardLeader{{ShardId: 1, HashRange: whole, Term: 5, NodeId: 7}})
	if route := findRoute(table, math.MaxUint64); route.LeaderNodeID != 7 || route.First != 1 {
		t.Fatalf("route=%+v, expected leader 7 from hash 1", route)
	}
	updated := table.WithShards(shards).WithLeaders([]*wire.ShardLeader{
		nil,
		{ShardId: 1, HashRange: whole, Term: 4, NodeId: 8},
		{ShardId: 1, HashRange: whole, Term: 6},
		{ShardId: 1, Term: 6, NodeId: 8},
		{ShardId: 1, HashRange: &wire.HashRange{First: 9, Last: 8}, Term: 6, NodeId: 8},
	})
	if updated != table {
		t.Fatalf("routes changed to %+v", slices.Collect(updated.Routes()))
	}
}

func TestForcedReconfigurationReplacesRouteOfDiscardedChild(t *testing.T) {
	const splitHash = 1 << 63
	whole, upper := &wire.HashRange{First: 1, Last: math.MaxUint64}, &wire.HashRange{First: splitHash, Last: math.MaxUint64}
	discarded := []*wire.ShardLeader{{ShardId: wire.GetChildShardID(splitHash), HashRange: upper, Term: 9, NodeId: 2}}
	forced := []*wire.ShardLeader{{ShardId: 1, HashRange: whole, Term: wire.ForcedTermMargin + 3, NodeId: 1}}
	table := topology.NewRoutingTable().WithLeaders(discarded).WithLeaders(forced).WithLeaders(discarded)
	if route := findRoute(table, splitHash); route.ShardID != 1 || route.LeaderNodeID != 1 {
		t.Errorf("route=%+v, expected shard_id=1 on node_id=1", route)
	}
	child := &wire.ShardDescriptor{ShardId: wire.GetChildShardID(splitHash), HashRange: upper, ConfigIndex: wire.ForcedIndexMargin + 50}
	if route := findRoute(table.WithShards([]*wire.ShardDescriptor{child}).WithLeaders(discarded), splitHash); route.ShardID != child.ShardId || route.LeaderNodeID != 0 {
		t.Errorf("after a second split: route=%+v, expected shard_id=%d without a leader", route, child.ShardId)
	}
}

func TestLeaderChangeCopiesAFractionOfALargeTable(t *testing.T) {
	const shardCount, rangeSize = 4096, 1 << 52
	var leaders []*wire.ShardLeader
	for index := range uint64(shardCount) {
		hashRange := &wire.HashRange{First: index * rangeSize, Last: index*rangeSize + rangeSize - 1}
		leaders = append(leaders, &wire.ShardLeader{ShardId: index + 1, HashRange: hashRange, Term: 1, NodeId: 1})
	}
	table := topology.NewRoutingTable().WithLeaders(leaders)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	for index, leader := range leaders {
		leader.Term, leader.NodeId = 2, 2
		table = table.WithLeaders(leaders[index : index+1])
	}
	runtime.ReadMemStats(&after)
	if bytesPerChange := (after.TotalAlloc - before.TotalAlloc) / shardCount; bytesPerChange > 10<<10 {
		t.Errorf("bytes_per_change=%d, expected at most 10 KiB of the table's 160 KiB", bytesPerChange)
	}
	if routes := slices.Collect(table.Routes()); len(routes) != shardCount || slices.ContainsFunc(routes, func(route topology.Route) bool { return route.LeaderNodeID != 2 }) {
		t.Errorf("route_count=%d, expected %d routes to node_id=2", len(routes), shardCount)
	}
}
