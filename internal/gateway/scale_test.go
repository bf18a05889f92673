package gateway

import (
	"context"
	"errors"
	"net"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/testing/clustermodel"
	"github.com/kiwave/kvgate/internal/topology"
	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

// silentNetwork completes no dial.
type silentNetwork struct{ transport.Network }

func (silentNetwork) Dial(ctx context.Context, _ string) (net.Conn, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestChangedShardsGiveTheMembershipOfTheWholeState(t *testing.T) {
	first := clustermodel.Fleet{NodeCount: 6, ShardCount: 24}.BuildGrownState(t)
	for _, shard := range first.Shards {
		if replica := shard.FindReplicaOnNode(first.Nodes[5].Id); replica != nil {
			replica.Role = wire.ReplicaRole_REPLICA_ROLE_LEARNER
		}
	}
	second := first.CloneVT()
	second.Version++
	second.Nodes[0].State = wire.NodeState_NODE_STATE_RETIRED
	second.Nodes = append(second.Nodes, &wire.Node{Id: 1, Address: "added:1"})
	second.Shards[3].Replicas[0].NodeId = 1
	second.Shards[3].ConfigIndex++
	changes := (*topology.ShardHistory)(nil).Extend(first).Extend(second).BuildChanges(first.Version)
	var views []*view
	for _, response := range []*wire.WatchClusterStateResponse{{State: second}, {State: changes, OmitsKnownShards: true}} {
		gateway, err := New(Config{Seeds: []string{"seed:1"}, Network: silentNetwork{}})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(gateway.Close)
		if err := errors.Join(gateway.acceptState("", &wire.WatchClusterStateResponse{State: first}), gateway.acceptState("", response)); err != nil {
			t.Fatal(err)
		}
		views = append(views, gateway.view.Load())
	}
	expected, actual := views[0], views[1]
	if len(changes.Shards) != 1 || !reflect.DeepEqual(actual.replicaNodes, expected.replicaNodes) || !slices.Equal(actual.isVoter, expected.isVoter) {
		t.Errorf("%d changed shards give replica_nodes=%v and is_voter=%v, expected 1, %v and %v",
			len(changes.Shards), actual.replicaNodes, actual.isVoter, expected.replicaNodes, expected.isVoter)
	}
}

// BenchmarkControlPlane measures what each event of a large fleet costs one gateway.
func BenchmarkControlPlane(b *testing.B) {
	for _, fleet := range clustermodel.Fleets {
		state, list, zoneByAddress := fleet.BuildGrownState(b), &wire.GatewayList{}, map[string]string{}
		gateway, err := New(Config{Seeds: []string{"seed:1"}, Network: silentNetwork{}, Address: clustermodel.FormatGatewayAddress(0)})
		if err != nil {
			b.Fatal(err)
		}
		gateway.applyClusterState(state, false)
		for index := range fleet.GatewayCount {
			zoneByAddress[clustermodel.FormatGatewayAddress(index)] = state.Nodes[index%3].Zone
		}
		list.SetGateways(zoneByAddress)
		gateway.directory.sources.recordPoll(0, list, nil)
		gateway.directory.sources.recordPoll(1, list, nil)
		var sizeBytes int
		newStateHandler := func(sent *wire.WatchClusterStateResponse) func() {
			encoded, _ := sent.MarshalVT()
			return func() {
				response := &wire.WatchClusterStateResponse{}
				_ = response.UnmarshalVT(encoded)
				response.State.Version, sizeBytes = gateway.view.Load().version+1, len(encoded)
				_ = gateway.acceptState("", response)
			}
		}
		changes := &wire.ClusterState{ClusterId: state.ClusterId, Nodes: state.Nodes, Shards: state.Shards[1:101], Config: state.Config}
		shard, term := state.Shards[1], uint64(0)
		for name, handleEvent := range map[string]func(){
			"whole state": newStateHandler(&wire.WatchClusterStateResponse{State: state}),
			"100 shards":  newStateHandler(&wire.WatchClusterStateResponse{State: changes, OmitsKnownShards: true}),
			"leader": func() {
				term++
				gateway.learnLeaders([]*wire.ShardLeader{{ShardId: shard.ShardId, HashRange: shard.HashRange, Term: term, NodeId: state.Nodes[0].Id}})
				gateway.refreshDirectory()
			},
			"silence": gateway.handleSilence,
			"prober tick": func() {
				members := gateway.view.Load().membership
				gateway.prober.prober.ScheduleProbes(time.Second, members.sampleNodes(time.Second, nil), members.listPeers)
			},
		} {
			b.Run(name+"/"+fleet.String(), func(b *testing.B) {
				sizeBytes = 0
				for b.Loop() {
					handleEvent()
				}
				b.ReportMetric(float64(sizeBytes), "received-B/op")
			})
		}
		gateway.Close()
	}
}
