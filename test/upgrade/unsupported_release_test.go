package upgrade

import (
	"bytes"
	"errors"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/cli"
	"github.com/kiwave/kvgate/internal/gateway"
	"github.com/kiwave/kvgate/internal/node"
	"github.com/kiwave/kvgate/internal/storage"
	"github.com/kiwave/kvgate/internal/testing/simnet"
	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

// startOldServer answers as a storage node of v0.3.0 and as a gateway of v0.2.0 do. It returns its address.
func startOldServer(t *testing.T, network transport.Network, address string, state *wire.ClusterState) string {
	listener, err := network.Listen(address)
	requireNoError(t, err)
	member := &wire.Node{Id: 1, Name: "old", Address: listener.Addr().String()}
	server := transport.NewServer(func(call *transport.Call) {
		switch call.Method {
		case wire.Method_METHOD_NODE_REPORT:
			call.Reply(&wire.NodeReport{Node: member, ClusterId: state.ClusterId, MaxEntryVersion: wire.EntryVersion3})
		case wire.Method_METHOD_CLUSTER_STATUS:
			call.Reply(&wire.ClusterStatus{ClusterId: state.ClusterId, Nodes: []*wire.NodeStatus{{Node: member, Live: true}}})
		case wire.Method_METHOD_WATCH_CLUSTER_STATE:
			call.Reply(&wire.WatchClusterStateResponse{State: state})
		case wire.Method_METHOD_WATCH_GATEWAYS:
			call.Reply(&wire.GatewayList{Digest: 1, Addresses: []string{member.Address}})
		default:
			call.Fail(errors.New("the method is not simulated"))
		}
	}, transport.ServerOptions{})
	t.Cleanup(server.Close)
	go func() { _ = server.Serve(listener) }()
	return member.Address
}

func TestServersDoNotRunBesideAnUnsupportedRelease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &cluster{network: simnet.New(1)}
		storageProcess, err := node.StartStorage(node.StorageConfig{Config: storage.Config{
			Name: "storage-1", Zone: "zone-1", Address: storageAddresses[0], DataDir: "data", CacheBytes: 32 << 20,
			FS: extractArchive(t, "format2.tar.gz").loadDisk(t, 0), Network: c.getHost(storageAddresses[0]),
		}})
		requireNoError(t, err)
		defer storageProcess.Close()
		time.Sleep(10 * time.Second)
		requireNoError(t, storageProcess.Err())

		startOldServer(t, c.getHost(storageAddresses[1]), storageAddresses[1], storageProcess.Node().ClusterState())
		gatewayProcess, err := node.StartGateway(node.GatewayConfig{Config: gateway.Config{
			Address: gatewayAddress, Seeds: storageAddresses[1:2], Network: c.getHost(gatewayAddress),
		}})
		requireNoError(t, err)
		defer gatewayProcess.Close()
		time.Sleep(10 * time.Second)
		if err := storageProcess.Err(); !errors.Is(err, wire.ErrUnsupportedRelease) {
			t.Errorf("the storage node has error=%v, expected ErrUnsupportedRelease", err)
		}
		if clusterID := gatewayProcess.Gateway().ClusterID(); clusterID != 0 {
			t.Errorf("the gateway has joined cluster_id=%x, expected none", clusterID)
		}
	})
}

func TestDialRefusesAnUnsupportedRelease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &cluster{network: simnet.New(1)}
		startOldServer(t, c.getHost(gatewayAddress), gatewayAddress, &wire.ClusterState{})
		_, err := client.Dial(t.Context(), client.Config{Seeds: []string{gatewayAddress}, Network: c.network.Host("client")})
		if !errors.Is(err, wire.ErrUnsupportedRelease) {
			t.Errorf("error=%v, expected ErrUnsupportedRelease", err)
		}
	})
}

func TestCommandRefusesAnUnsupportedRelease(t *testing.T) {
	address := startOldServer(t, transport.TCP, "127.0.0.1:0", &wire.ClusterState{ClusterId: 1})
	var output bytes.Buffer
	code := cli.Run(t.Context(), []string{"node", "drain", "old", "--address", address}, nil, &output, &output)
	if code == 0 || !strings.Contains(output.String(), "run v0.4.0 everywhere first") {
		t.Errorf("exit_code=%d and output=%q, expected the upgrade step", code, &output)
	}
}
