package cli

import (
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/localcluster"
	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

// fakeMember answers for one cluster, as a storage node and as a gateway. It counts the calls that read or change anything.
type fakeMember struct {
	address   string
	callCount atomic.Int64
}

func startFakeMember(t *testing.T, clusterID uint64, delay time.Duration) *fakeMember {
	listener, err := transport.TCP.Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	member := &fakeMember{address: listener.Addr().String()}
	server := transport.NewServer(func(call *transport.Call) {
		time.Sleep(delay)
		switch call.Method {
		case wire.Method_METHOD_CLUSTER_STATUS:
			call.Reply(&wire.ClusterStatus{ClusterId: clusterID, ReporterName: "s0", Nodes: []*wire.NodeStatus{{Live: true, Node: &wire.Node{Address: member.address}}}})
		case wire.Method_METHOD_WATCH_GATEWAYS:
			call.Reply(&wire.GatewayList{ClusterId: clusterID, Digest: 1, Addresses: []string{member.address}})
		case wire.Method_METHOD_PROBE:
			call.Reply(&wire.Load{ClusterId: clusterID})
		case wire.Method_METHOD_EXECUTE:
			member.callCount.Add(1)
			call.Reply(&wire.Response{Results: []*wire.Result{{}}})
		default:
			member.callCount.Add(1)
			call.Reply(wire.NewAdminFailure(wire.CodeInvalidArgument, "the fake administers nothing"))
		}
	}, transport.ServerOptions{})
	t.Cleanup(server.Close)
	go func() { _ = server.Serve(listener) }()
	return member
}

func listClusterCommands(t *testing.T) []string {
	return []string{"delete p s", "node drain storage-0", "config get", "token list", "shard list", "export --retry-timeout 1s", "backup --retry-timeout 1s " + t.TempDir()}
}

func TestCommandsUseTheClusterOfMostAddresses(t *testing.T) {
	const delay = 10 * time.Millisecond
	foreign, first, second := startFakeMember(t, 0xb, 0), startFakeMember(t, 0xa, delay), startFakeMember(t, 0xa, delay)
	t.Setenv("KVGATE_ADDRESS", strings.Join([]string{foreign.address, first.address, second.address}, ","))
	requireResult(t, "status -o json", exitOK, `"000000000000000a"`)
	for _, line := range listClusterCommands(t) {
		_, _, stderr := runLine(t, line, "")
		if foreignCount, ownCount := foreign.callCount.Swap(0), first.callCount.Swap(0)+second.callCount.Swap(0); foreignCount > 0 || ownCount == 0 {
			t.Errorf("kvgate %s made %d calls to the other cluster and %d to its own; stderr=%q", line, foreignCount, ownCount, stderr)
		}
	}
}

func TestCommandsRefuseAddressesWithoutMajority(t *testing.T) {
	t.Setenv("KVGATE_ADDRESS", startFakeMember(t, 0xb, 0).address+","+startFakeMember(t, 0xa, 0).address)
	t.Setenv("KVGATE_TIMEOUT", "2s")
	for _, line := range append(listClusterCommands(t), "status", "dashboard") {
		requireResult(t, line, exitUnavailable, "different clusters")
	}
}

func TestCommandsRefuseAnotherClusterAtTheManifestsAddresses(t *testing.T) {
	foreign, path := startFakeMember(t, 0xb, 0), filepath.Join(t.TempDir(), localcluster.ManifestFileName)
	manifest := localcluster.Manifest{ClusterID: 0xa, Nodes: []localcluster.NodeInfo{
		{Role: localcluster.RoleStorage, Address: foreign.address}, {Role: localcluster.RoleGateway, Address: foreign.address},
	}}
	if err := manifest.WriteFile(path); err != nil {
		t.Fatal(err)
	}
	t.Setenv("KVGATE_CLUSTER", path)
	t.Setenv("KVGATE_TIMEOUT", "2s")
	for _, line := range append(listClusterCommands(t), "status", "dashboard", "node trust-survivors storage-0 --accept-data-loss") {
		requireResult(t, line, exitUnavailable, "belongs to cluster_id=000000000000000b, expected 000000000000000a")
	}
}
