package cli

import (
	"sync/atomic"
	"testing"

	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

func TestCommandsThatPermitAStop(t *testing.T) {
	listener, err := transport.TCP.Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	drained := &wire.Node{Id: 1, Name: "s0", Address: listener.Addr().String(), State: wire.NodeState_NODE_STATE_DRAINING}
	var reported atomic.Pointer[wire.ClusterStatus]
	server := transport.NewServer(func(call *transport.Call) {
		if call.Method == wire.Method_METHOD_CLUSTER_STATUS {
			call.Reply(reported.Load())
		} else {
			call.Reply(&wire.AdminResponse{State: &wire.ClusterState{ClusterId: 1, Nodes: []*wire.Node{drained}}})
		}
	}, transport.ServerOptions{})
	defer server.Close()
	go func() { _ = server.Serve(listener) }()
	t.Setenv("KVGATE_ADDRESS", drained.Address)

	const conflict = "the clock of s2 is 2s ahead of that of s1"
	for _, test := range []struct {
		status               *wire.ClusterStatus
		checkCode, drainCode int
		checkText            string
	}{
		{&wire.ClusterStatus{}, exitOK, exitOK, ""},
		{&wire.ClusterStatus{ClockConflicts: []string{conflict}}, exitDegraded, exitOK, "Clocks disagree: " + conflict},
		{&wire.ClusterStatus{UnderReplicatedShardCount: 1}, exitDegraded, exitOK, "under-replicated"},
		{&wire.ClusterStatus{UnavailableShardCount: 1}, exitDegraded, exitDegraded, "unavailable"},
		{&wire.ClusterStatus{MayBeOutdated: true}, exitDegraded, exitDegraded, "may be outdated"},
	} {
		test.status.ClusterId, test.status.Nodes = 1, []*wire.NodeStatus{{Node: drained}}
		test.status.ReporterName = drained.Name
		reported.Store(test.status)
		requireResult(t, "status --check", test.checkCode, test.checkText)
		requireResult(t, "status --wait 1ms", test.checkCode, test.checkText)
		requireResult(t, "node drain --wait 1ms s0", test.drainCode, "s0")
	}
}
