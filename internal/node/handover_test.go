package node

import (
	"fmt"
	"net"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kiwave/kvgate/internal/adminclient"
	"github.com/kiwave/kvgate/internal/storage"
	"github.com/kiwave/kvgate/internal/testing/simnet"
	"github.com/kiwave/kvgate/internal/transport"
)

// closeObservingNetwork calls onClose before a listener closes.
type closeObservingNetwork struct {
	transport.Network
	onClose *func()
}

type closeObservingListener struct {
	net.Listener
	onClose *func()
}

func (n closeObservingNetwork) Listen(address string) (net.Listener, error) {
	listener, err := n.Network.Listen(address)
	return closeObservingListener{listener, n.onClose}, err
}

func (l closeObservingListener) Close() error {
	(*l.onClose)()
	return l.Listener.Close()
}

// Peers also elect a leader once the port refuses connections, so the test looks before it closes.
func TestStorageShutdownTransfersLeadershipBeforeItsPortCloses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, onClose := simnet.New(1), func() {}
		var nodes []*Storage
		for index, address := range seeds {
			name := fmt.Sprintf("storage-%d", index)
			node, err := StartStorage(StorageConfig{Config: storage.Config{
				Name: name, Zone: name, Address: address, DataDir: "/data", CacheBytes: 8 << 20, FS: vfs.NewMem(),
				Network: closeObservingNetwork{network.Host(name), &onClose},
			}})
			if err != nil {
				t.Fatal(err)
			}
			defer node.Close()
			nodes = append(nodes, node)
		}
		if err := adminclient.Bootstrap(t.Context(), network.Host("operator"), seeds, 1); err != nil {
			t.Fatal(err)
		}
		leaderIndex := -1
		waitUntil(t, "every shard is replicated", func() bool {
			status, err := nodes[0].fetchStatus(t.Context())
			leaderIndex = slices.IndexFunc(nodes, func(node *Storage) bool { return node.Node().IsMetadataLeader() })
			return err == nil && status.UnderReplicatedShardCount == 0 && leaderIndex >= 0
		})
		leader, wasLeaderAtClose := nodes[leaderIndex].Node(), true
		onClose = func() { wasLeaderAtClose = leader.IsMetadataLeader() }
		if err := nodes[leaderIndex].Shutdown(t.Context()); err != nil || wasLeaderAtClose {
			t.Errorf("error=%v, was_leader_at_close=%t, expected a transfer first", err, wasLeaderAtClose)
		}
	})
}
