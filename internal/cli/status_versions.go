package cli

import (
	"context"
	"fmt"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/kiwave/kvgate/internal/admin"
	"github.com/kiwave/kvgate/internal/adminclient"
	"github.com/kiwave/kvgate/internal/localcluster"
	"github.com/kiwave/kvgate/internal/wire"
)

// entryVersionTimeout bounds the delay of a status whose caller reaches only the gateways.
const entryVersionTimeout = time.Second

// addEntryVersions asks the live storage nodes, because wire.ClusterStatus has no entry versions. A version stays 0
// if its node does not answer.
func (f *clientFlags) addEntryVersions(ctx context.Context, status *admin.Status) error {
	pool, _, err := f.openAdminPool(localcluster.RoleStorage)
	if err != nil {
		return err
	}
	defer pool.Close()
	ctx, cancel := context.WithTimeout(ctx, min(f.timeout, entryVersionTimeout))
	defer cancel()
	var calls sync.WaitGroup
	for index := range status.Nodes {
		node := &status.Nodes[index]
		if !node.Live {
			continue
		}
		calls.Go(func() {
			report, err := adminclient.FetchReport(ctx, pool, node.Address, entryVersionTimeout, nil)
			if err == nil && admin.FormatNodeID(report.Node.GetId()) == node.ID {
				node.MaxEntryVersion = max(report.MaxEntryVersion, wire.EntryVersion1)
			}
		})
	}
	for index := range status.Nodes {
		if node := &status.Nodes[index]; node.Live && node.Name == status.Reporter {
			response := &wire.WatchClusterStateResponse{}
			err := pool.Get(node.Address).Call(ctx, wire.Method_METHOD_WATCH_CLUSTER_STATE, &wire.WatchClusterStateRequest{}, response)
			if err == nil && wire.ClusterID(response.State.GetClusterId()) == status.ClusterID {
				status.EntryVersion = max(response.State.GetEntryVersion(), wire.EntryVersion1)
			}
		}
	}
	calls.Wait()
	return nil
}

func formatEntryVersion(version uint32) string {
	if version == 0 {
		return "unknown"
	}
	return strconv.FormatUint(uint64(version), 10)
}

// formatUpgrade describes a rolling upgrade that has not raised the cluster's entry version yet.
func formatUpgrade(text *strings.Builder, status admin.Status) {
	upgradedCount, earlierCount := 0, 0
	for _, node := range status.Nodes {
		if node.MaxEntryVersion > status.EntryVersion {
			upgradedCount++
		} else if node.MaxEntryVersion != 0 {
			earlierCount++
		}
	}
	if status.EntryVersion == 0 || upgradedCount == 0 {
		return
	}
	fmt.Fprintf(text, "\nUpgrade in progress: %d of %d storage nodes support an entry version above %d. ", upgradedCount, len(status.Nodes), status.EntryVersion)
	if earlierCount > 0 {
		text.WriteString("A rollback is possible while a node of the earlier release keeps running.")
	} else {
		text.WriteString("No node of the earlier release answers, so the switch that rules out a rollback can happen at any moment.")
	}
}
