package clustermodel

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/kiwave/kvgate/internal/topology"
	"github.com/kiwave/kvgate/internal/wire"
)

// Fleet is the size of a cluster.
type Fleet struct{ NodeCount, ShardCount, GatewayCount, TenantCount int }

// Fleets has the design target, and 3 and 10 times that. The last is at the limit of shards.
var Fleets = []Fleet{{120, 4096, 600, 400}, {360, 12_288, 1800, 1200}, {1200, topology.MaxShardCount, 6000, 4000}}

func (f Fleet) String() string { return fmt.Sprint("nodes=", f.NodeCount) }

// FormatGatewayAddress returns an address as long as those of a Kubernetes cluster.
func FormatGatewayAddress(index int) string {
	return fmt.Sprintf("kvgate-gateway-%d.kvgate-gateway.kvgate.svc.cluster.local:7406", index)
}

// BuildGrownState returns the state of a cluster that started with about four shards a node, and has split into the others.
func (f Fleet) BuildGrownState(t testing.TB) *wire.ClusterState {
	t.Helper()
	random := rand.New(rand.NewPCG(1, 1))
	var nodes []*wire.Node
	for index := range f.NodeCount {
		name := fmt.Sprint("kvgate-storage-", index)
		address := name + ".kvgate-storage.kvgate.svc.cluster.local:7400"
		nodes = append(nodes, &wire.Node{Id: random.Uint64(), Name: name, Zone: fmt.Sprint("zone-", index%3), Address: address})
	}
	state, err := topology.NewClusterState(1, nodes, f.ShardCount)
	if err != nil {
		t.Fatal(err)
	}
	var parent *wire.ShardDescriptor
	for index, shard := range state.Shards[1:] {
		shard.ConfigIndex = 1<<30 + random.Uint64N(1<<30)
		for _, replica := range shard.Replicas {
			replica.FirstIncarnation = random.Uint64()
		}
		if index%(f.ShardCount/(4*f.NodeCount)) == 0 {
			parent = shard
			continue
		}
		shard.ShardId += wire.BucketCount
		parent.Splits = append(parent.Splits, &wire.Split{Child: shard.CloneVT(), LogTerm: 200})
	}
	for index := range f.GatewayCount {
		state.Gateways = append(state.Gateways, &wire.KnownGateway{Address: FormatGatewayAddress(index)})
	}
	state.Config.Access = &wire.AccessPolicy{}
	for index := range f.TenantCount {
		name := fmt.Sprint("service-", index)
		token := &wire.Token{Hash: fmt.Appendf(nil, "%032d", index), Tenant: name, Namespaces: []string{"default"}, ExpiresUnixMs: 1 << 41}
		state.Config.Tenants = append(state.Config.Tenants, &wire.Tenant{Name: name, Weight: 2})
		state.Config.Access.Tokens = append(state.Config.Access.Tokens, token)
	}
	return state
}
