package cli

import (
	"sync/atomic"
	"testing"

	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

func TestDrainWaitsForTheNodeThatTheClusterDrains(t *testing.T) {
	listener, err := transport.TCP.Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	address := listener.Addr().String()
	newNode := func(nodeID uint64, name string, state wire.NodeState) *wire.Node {
		return &wire.Node{Id: nodeID, Name: name, Address: address, State: state}
	}
	drained := newNode(0xab, "storage-3", wire.NodeState_NODE_STATE_DRAINING)
	var reported atomic.Pointer[wire.NodeStatus]
	server := transport.NewServer(func(call *transport.Call) {
		if call.Method == wire.Method_METHOD_CLUSTER_STATUS {
			call.Reply(&wire.ClusterStatus{ClusterId: 1, ReporterName: "s0", Nodes: []*wire.NodeStatus{reported.Load()}})
		} else {
			call.Reply(&wire.AdminResponse{State: &wire.ClusterState{ClusterId: 1, Nodes: []*wire.Node{drained}}})
		}
	}, transport.ServerOptions{})
	defer server.Close()
	go func() { _ = server.Serve(listener) }()
	t.Setenv("KVGATE_ADDRESS", address)

	for _, test := range []struct {
		argument     string
		status       *wire.NodeStatus
		expectedCode int
	}{
		{"00000000000000AB", &wire.NodeStatus{Node: drained, ReplicaCount: 1}, exitDegraded},
		{"ab", &wire.NodeStatus{Node: drained, ReplicaCount: 1}, exitDegraded},
		{"storage-3", &wire.NodeStatus{Node: newNode(0xab, "renamed", drained.State), ReplicaCount: 1}, exitDegraded},
		{"storage-3", &wire.NodeStatus{Node: newNode(0xcd, "other", drained.State)}, exitDegraded},
		{"storage-3", &wire.NodeStatus{Node: newNode(0xab, "storage-3", wire.NodeState_NODE_STATE_ACTIVE)}, exitDegraded},
		{"storage-3", &wire.NodeStatus{Node: newNode(0xcd, "storage-3", drained.State), ReplicaCount: 1}, exitDegraded},
		{"storage-3", &wire.NodeStatus{Node: newNode(0xcd, "storage-3", drained.State)}, exitOK},
		{"AB", &wire.NodeStatus{Node: drained}, exitOK},
	} {
		reported.Store(test.status)
		requireResult(t, "node drain --wait 1ms "+test.argument, test.expectedCode, test.argument)
	}
}
