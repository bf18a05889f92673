package cli

import (
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

// Each step fits in --timeout, but the selection of the cluster and the read of its configuration together do not.
func TestTimeoutBoundsAllOfConfigApply(t *testing.T) {
	listener, err := transport.TCP.Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	const stepDuration = 600 * time.Millisecond
	selectsAt := time.Now().Add(stepDuration)
	server := transport.NewServer(func(call *transport.Call) {
		switch call.Method {
		case wire.Method_METHOD_CLUSTER_STATUS:
			time.AfterFunc(time.Until(selectsAt), func() {
				call.Reply(&wire.ClusterStatus{ClusterId: 0xa, ReporterName: "s0", Nodes: []*wire.NodeStatus{{Live: true, Node: &wire.Node{Address: listener.Addr().String()}}}})
			})
		case wire.Method_METHOD_CLUSTER_ADMIN:
			time.AfterFunc(stepDuration+200*time.Millisecond, func() {
				call.Reply(&wire.AdminResponse{State: &wire.ClusterState{ClusterId: 0xa, Config: &wire.ClusterConfig{Revision: 1}}})
			})
		default:
			call.CloseConnection()
		}
	}, transport.ServerOptions{})
	t.Cleanup(server.Close)
	go func() { _ = server.Serve(listener) }()
	t.Setenv("KVGATE_ADDRESS", listener.Addr().String())
	if exitCode, _, stderr := runLine(t, "config apply - --dry-run --timeout 900ms", "namespaces: [default]\n"); exitCode != exitUnavailable {
		t.Errorf("exit_code=%d stderr=%q, expected %d", exitCode, stderr, exitUnavailable)
	}
}
