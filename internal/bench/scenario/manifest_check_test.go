package scenario

import (
	"path/filepath"
	"testing"

	"github.com/kiwave/kvgate/internal/localcluster"
	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

func TestManifestOfAnotherClusterIsRefused(t *testing.T) {
	listener, err := transport.TCP.Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := transport.NewServer(func(call *transport.Call) { call.Reply(&wire.Load{ClusterId: 0xa}) }, transport.ServerOptions{})
	t.Cleanup(server.Close)
	go func() { _ = server.Serve(listener) }()
	path := filepath.Join(t.TempDir(), localcluster.ManifestFileName)
	for clusterID, isRefused := range map[wire.ClusterID]bool{0: false, 0xa: false, 0xb: true} {
		manifest := localcluster.Manifest{ClusterID: clusterID, Nodes: []localcluster.NodeInfo{{Role: localcluster.RoleGateway, Address: listener.Addr().String()}}}
		if err := manifest.WriteFile(path); err != nil {
			t.Fatal(err)
		}
		if err := checkManifest(t.Context(), path); (err != nil) != isRefused {
			t.Errorf("cluster_id=%x: error=%v, expected a refusal=%t", uint64(clusterID), err, isRefused)
		}
	}
}
