package scenario

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kiwave/kvgate/internal/localcluster"
	"github.com/kiwave/kvgate/internal/wire"
)

// manifestCheckTimeout is how long a node may be silent before the run starts without its answer.
const manifestCheckTimeout = 2 * time.Second

// checkManifest returns an error if another cluster has taken over an address of a gateway or storage node in the
// manifest at path. A run writes to those addresses in several protocols, and not all of them name a cluster.
func checkManifest(ctx context.Context, path string) error {
	manifest, err := localcluster.ReadManifest(path)
	if err != nil || manifest.ClusterID == 0 {
		return err
	}
	pool, err := manifest.OpenAdminPool()
	if err != nil {
		return err
	}
	defer pool.Close()
	ctx, cancel := context.WithTimeout(ctx, manifestCheckTimeout)
	defer cancel()
	var group errgroup.Group
	for _, node := range manifest.Nodes {
		group.Go(func() error {
			// The run itself reports a node that it needs and cannot reach.
			load, report := &wire.Load{}, &wire.NodeReport{}
			switch node.Role {
			case localcluster.RoleGateway:
				_ = pool.Get(node.Address).Call(ctx, wire.Method_METHOD_PROBE, &wire.ProbeRequest{}, load)
			case localcluster.RoleStorage:
				_ = pool.Get(node.Address).Call(ctx, wire.Method_METHOD_NODE_REPORT, &wire.NodeReportRequest{}, report)
			}
			if clusterID := max(load.ClusterId, report.ClusterId); clusterID != 0 && clusterID != uint64(manifest.ClusterID) {
				return fmt.Errorf("manifest %s: address=%s belongs to cluster_id=%016x, expected %016x", path, node.Address, clusterID, uint64(manifest.ClusterID))
			}
			return nil
		})
	}
	return group.Wait()
}
