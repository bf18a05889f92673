package gateway

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

func serveOnLoopback(b *testing.B, handler transport.Handler) string {
	listener, err := transport.TCP.Listen("127.0.0.1:0")
	if err != nil {
		b.Fatal(err)
	}
	server := transport.NewServer(handler, transport.ServerOptions{})
	go func() { _ = server.Serve(listener) }()
	b.Cleanup(server.Close)
	return listener.Addr().String()
}

// BenchmarkForwardGets sends frames of 100 gets, one at a time, through a gateway to three nodes
// that answer with a constant value. With -cpu 1 it measures the CPU time of all three tiers.
func BenchmarkForwardGets(b *testing.B) {
	const callCount, nodeCount, shardCount = 100, 3, 32
	results := slices.Repeat([]*wire.Result{{Value: make([]byte, 200), Version: 1}}, callCount)
	state := &wire.ClusterState{Version: 1, EntryVersion: wire.MaxEntryVersion, Config: &wire.ClusterConfig{Namespaces: []*wire.Namespace{{Name: "default", Id: 1}}}}
	for nodeID := range uint64(nodeCount) {
		state.Nodes = append(state.Nodes, &wire.Node{Id: nodeID + 1, Address: serveOnLoopback(b, func(call *transport.Call) {
			if call.Method == wire.Method_METHOD_EXECUTE {
				request, _ := wire.DecodeRequest(call.Payload)
				evidence := []*wire.ReadEvidence{{ReplicaId: nodeID + 1, Term: 1, LeaderTerm: 1, DataIndex: 1}}
				call.Reply(&wire.Response{
					Results: results[:len(request.GetOperations())], ReadEvidence: slices.Repeat(evidence, len(request.GetReadQuery().GetShardIds())),
				})
			}
		})})
	}
	gateway, err := New(Config{Seeds: []string{state.Nodes[0].Address}})
	if err != nil {
		b.Fatal(err)
	}
	b.Cleanup(gateway.Close)
	for index := range uint64(shardCount) {
		state.Shards = append(state.Shards, &wire.ShardDescriptor{ShardId: index + 1, Replicas: []*wire.Replica{{NodeId: 1}, {NodeId: 2}, {NodeId: 3}}})
	}
	gateway.applyClusterState(state, false)
	for index := range uint64(shardCount) {
		hashRange := &wire.HashRange{First: index*(math.MaxUint64/shardCount) + 1, Last: math.MaxUint64}
		gateway.learnLeaders([]*wire.ShardLeader{{ShardId: index + 1, HashRange: hashRange, Term: 1, NodeId: index%nodeCount + 1}})
	}
	client := transport.NewChannel(serveOnLoopback(b, gateway.Handle), transport.ChannelOptions{})
	b.Cleanup(client.Close)
	request := newRequest()
	request.SetTimeout(time.Minute)
	for index := range callCount {
		request.Operations = append(request.Operations, &wire.Operation{Type: wire.OpGet, PartitionKey: fmt.Appendf(nil, "user-%d", index), SortKey: []byte("settings")})
	}
	errs := make(chan error, 1)
	for b.Loop() {
		_, err := client.Start(wire.Method_METHOD_EXECUTE, request, func(payload []byte, err error) {
			if err == nil && len(payload) < callCount*len(results[0].Value) {
				err = fmt.Errorf("response of %d bytes lacks values", len(payload))
			}
			errs <- err
		})
		if err == nil {
			err = <-errs
		}
		if err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*callCount), "ns/call")
}
