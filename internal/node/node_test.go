package node

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/kiwave/kvgate/internal/adminclient"
	"github.com/kiwave/kvgate/internal/gateway"
	"github.com/kiwave/kvgate/internal/storage"
	"github.com/kiwave/kvgate/internal/testing/simnet"
	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

var seeds = []string{"storage-0:1", "storage-1:1", "storage-2:1"}

func startTestStorage(t *testing.T, network *simnet.Network, name, zone string) *Storage {
	t.Helper()
	node, err := StartStorage(StorageConfig{Config: storage.Config{
		Name: name, Zone: zone, Address: name + ":1", DataDir: "/data", Seeds: seeds, CacheBytes: 8 << 20,
		FS: vfs.NewMem(), Network: network.Host(name), Registerer: prometheus.NewRegistry(),
	}})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := node.Close(); err != nil {
			t.Error(err)
		}
	})
	return node
}

func startTestCluster(t *testing.T) *simnet.Network {
	t.Helper()
	network := simnet.New(1)
	var nodes []*Storage
	for index := range seeds {
		nodes = append(nodes, startTestStorage(t, network, fmt.Sprintf("storage-%d", index), fmt.Sprintf("zone-%d", index)))
	}
	if _, err := nodes[0].fetchStatus(t.Context()); err == nil || nodes[0].Ready() {
		t.Fatalf("before the bootstrap: status error=%v, ready=%t", err, nodes[0].Ready())
	}
	if err := adminclient.Bootstrap(t.Context(), network.Host("operator"), seeds, 1); err != nil {
		t.Fatal(err)
	}
	for _, node := range nodes {
		waitUntil(t, "the storage node is ready", node.Ready)
	}
	return network
}

func waitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !condition(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout before %s", description)
		}
	}
}

// The reopened node registers its metrics again in the same registry, which panics on a duplicate.
func TestRetiredStorageNodeRejoinsInTheSameProcess(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := startTestCluster(t)
		pool := transport.NewPool(transport.ChannelOptions{Network: network.Host("operator")})
		defer pool.Close()
		spare := startTestStorage(t, network, "storage-3", "zone-0")
		waitUntil(t, "the spare node joins", spare.Ready)
		firstNode := spare.Node()
		waitUntil(t, "the spare node is removed", func() bool {
			_, _ = adminclient.Administer(t.Context(), pool, seeds, &wire.ClusterAdminRequest{Action: &wire.ClusterAdminRequest_DrainNode{DrainNode: "storage-3"}})
			_, err := adminclient.Administer(t.Context(), pool, seeds, &wire.ClusterAdminRequest{Action: &wire.ClusterAdminRequest_RemoveNode{RemoveNode: "storage-3"}})
			return err == nil
		})
		waitUntil(t, "the spare node rejoins", func() bool { return spare.Node() != firstNode && spare.Ready() })
		if _, err := spare.fetchStatus(t.Context()); err != nil || spare.Err() != nil {
			t.Fatalf("status error=%v, node error=%v", err, spare.Err())
		}
	})
}

func TestGatewayShutdownFinishesRequestsInProgress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := startTestCluster(t)
		node, err := StartGateway(GatewayConfig{Config: gateway.Config{Address: "gateway:1", Seeds: seeds, Network: network.Host("gateway")}})
		if err != nil {
			t.Fatal(err)
		}
		defer node.Close()
		pool := transport.NewPool(transport.ChannelOptions{Network: network.Host("client")})
		defer pool.Close()
		countGateways := func(addresses ...string) int {
			status, err := adminclient.FetchStatus(t.Context(), pool, addresses)
			if err != nil {
				t.Fatal(err)
			}
			return len(status.GatewayAddresses)
		}
		waitUntil(t, "the gateway is listed", func() bool { return node.Ready() && countGateways(node.Address()) == 1 })

		network.SetLatency(20*time.Millisecond, 0)
		response, callErr := &wire.Response{}, make(chan error)
		go func() {
			callErr <- pool.Get(node.Address()).Call(t.Context(), wire.Method_METHOD_EXECUTE, &wire.Request{
				Namespace: "default", Operations: []*wire.Operation{{Type: wire.OpPut, PartitionKey: []byte("p")}},
			}, response)
		}()
		time.Sleep(30 * time.Millisecond)
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		if err := node.Shutdown(ctx); err != nil {
			t.Error(err)
		}
		if err := <-callErr; err != nil || response.ResultAt(0).Code != wire.CodeOK {
			t.Errorf("the write in progress ended with error=%v, response=%v", err, response)
		}
		waitUntil(t, "the gateway is unlisted", func() bool { return countGateways(seeds...) == 0 })
	})
}

// The bubble fails the test if a goroutine outlives the failed start.
func TestFailedStartReleasesEverything(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		host := simnet.New(1).Host("host")
		occupied, err := host.Listen("host:2")
		if err != nil {
			t.Fatal(err)
		}
		defer occupied.Close()
		_, err = StartGateway(GatewayConfig{Config: gateway.Config{Address: "host:1", Seeds: seeds, Network: host}, HTTPAddress: "host:3", AdminAddress: "host:2"})
		if err == nil || !strings.Contains(err.Error(), "admin-listen=host:2") {
			t.Errorf("StartGateway: error=%v", err)
		}
		_, err = StartStorage(StorageConfig{Config: storage.Config{Name: "s", Address: "host:2", DataDir: "/data", FS: vfs.NewMem(), Network: host}, AdminAddress: "host:1"})
		if err == nil || !strings.HasPrefix(err.Error(), "listen=host:2") {
			t.Errorf("StartStorage: error=%v", err)
		}
	})
}
