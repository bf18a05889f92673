package cli

import (
	"sync/atomic"
	"testing"

	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

func TestConfigCommandsNameTheirCluster(t *testing.T) {
	listener, err := transport.TCP.Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	var requestCount atomic.Int64
	server := transport.NewServer(func(call *transport.Call) {
		if call.Method == wire.Method_METHOD_CLUSTER_STATUS {
			call.Reply(&wire.ClusterStatus{ClusterId: 0xa, ReporterName: "s0", Nodes: []*wire.NodeStatus{{Live: true, Node: &wire.Node{Address: listener.Addr().String()}}}})
			return
		} else if call.Method != wire.Method_METHOD_CLUSTER_ADMIN {
			call.CloseConnection()
			return
		}
		request := &wire.ClusterAdminRequest{}
		if requestCount.Add(1); request.UnmarshalVT(call.Payload) != nil || request.ClusterId != 0xa {
			t.Errorf("request=%v, expected cluster_id=a", request)
		}
		call.Reply(&wire.AdminResponse{State: &wire.ClusterState{ClusterId: 0xa, Config: &wire.ClusterConfig{Revision: 1}}})
	}, transport.ServerOptions{})
	t.Cleanup(server.Close)
	go func() { _ = server.Serve(listener) }()
	t.Setenv("KVGATE_ADDRESS", listener.Addr().String())
	runLine(t, "config get", "")
	if _, _, stderr := runLine(t, "config apply -", "namespaces: [default]\n"); requestCount.Load() != 3 {
		t.Errorf("request_count=%d and stderr=%q, expected two reads and a change", requestCount.Load(), stderr)
	}
}
