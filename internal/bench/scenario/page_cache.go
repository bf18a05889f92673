package scenario

import (
	"context"
	"path/filepath"
	"sync"
	"time"

	"github.com/kiwave/kvgate/internal/contexttime"
	"github.com/kiwave/kvgate/internal/localcluster"
)

// listTables returns the paths of the tables of a storage node.
func listTables(node localcluster.NodeInfo) []string {
	paths, _ := filepath.Glob(filepath.Join(node.DataDir, "node", "state", "pebble", "*.sst")) // The pattern is valid.
	return paths
}

// startTableEviction drops the storage nodes' tables from the page cache every interval, which needs no privilege. It stands
// for nodes with far more data than memory.
func startTableEviction(ctx context.Context, manifest *localcluster.Manifest, interval time.Duration) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var group sync.WaitGroup
	group.Go(func() {
		for interval > 0 && contexttime.Sleep(ctx, interval) {
			for _, node := range listNodes(manifest, localcluster.RoleStorage) {
				for _, path := range listTables(node) {
					evictFile(path)
				}
			}
		}
	})
	return func() {
		cancel()
		group.Wait()
	}
}
