package fault

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/kiwave/kvgate/internal/adminclient"
	"github.com/kiwave/kvgate/internal/contexttime"
	"github.com/kiwave/kvgate/internal/localcluster"
	"github.com/kiwave/kvgate/internal/topology"
	"github.com/kiwave/kvgate/internal/wire"
)

const (
	pollInterval   = 20 * time.Millisecond
	requestTimeout = 2 * time.Second
	// confirmationTimeout bounds the wait for evidence that a fault is in effect.
	confirmationTimeout = 30 * time.Second
)

// permanentError ends pollUntil at once.
type permanentError struct{ error }

func expectTrue(condition bool, format string, arguments ...any) error {
	if condition {
		return nil
	}
	return fmt.Errorf(format, arguments...)
}

// Sleep returns ctx's error if ctx ends before duration has passed.
func Sleep(ctx context.Context, duration time.Duration) error {
	contexttime.Sleep(ctx, duration)
	return ctx.Err()
}

// pollUntil calls check until it succeeds, and returns its last error after timeout.
func pollUntil(ctx context.Context, timeout time.Duration, check func() error) error {
	for deadline := time.Now().Add(timeout); ; {
		err := check()
		if err == nil || errors.As(err, &permanentError{}) {
			return err
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("after timeout=%s: %w", timeout, err)
		}
		if err := Sleep(ctx, pollInterval); err != nil {
			return err
		}
	}
}

// waitUntil is pollUntil, and fails as soon as a node exits by itself.
func (c *Cluster) waitUntil(ctx context.Context, timeout time.Duration, check func() error) error {
	return pollUntil(ctx, timeout, func() error {
		if err := c.checkProcesses(); err != nil {
			return err
		}
		return check()
	})
}

func (c *Cluster) listRunningStorageAddresses() (addresses []string) {
	for _, node := range c.processes.Manifest().Nodes {
		if node.Role == localcluster.RoleStorage && c.isRunning(node.Name) {
			addresses = append(addresses, node.Address)
		}
	}
	return addresses
}

func (c *Cluster) fetchReport(ctx context.Context, name string) (*wire.NodeReport, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	report := &wire.NodeReport{}
	if err := c.pool.Get(findNode(c.processes, name).Address).Call(ctx, wire.Method_METHOD_NODE_REPORT, &wire.NodeReportRequest{}, report); err != nil {
		return nil, fmt.Errorf("fetch the report of %s: %w", name, err)
	}
	return report, nil
}

// fetchReports returns the report of every running storage node, by name.
func (c *Cluster) fetchReports(ctx context.Context) (reports map[string]*wire.NodeReport, err error) {
	reports = map[string]*wire.NodeReport{}
	for _, name := range c.ListNames(localcluster.RoleStorage) {
		if c.isRunning(name) {
			if reports[name], err = c.fetchReport(ctx, name); err != nil {
				return nil, err
			}
		}
	}
	return reports, nil
}

// Snapshot is a fully replicated cluster at one moment.
type Snapshot struct {
	status  *wire.ClusterStatus
	reports map[string]*wire.NodeReport
}

// ListLedShards returns the data shards that the storage node with name leads.
func (s *Snapshot) ListLedShards(name string) (shards []*wire.ShardDescriptor) {
	for _, replica := range s.reports[name].GetReplicas() {
		if replica.Serving && replica.ShardId != wire.MetadataShardID {
			shards = append(shards, replica.Shard)
		}
	}
	return shards
}

func (s *Snapshot) listShards() (shards []*wire.ShardDescriptor) {
	isListed := map[uint64]bool{wire.MetadataShardID: true}
	for _, report := range s.reports {
		for _, replica := range report.Replicas {
			if replica.Shard != nil && !isListed[replica.ShardId] {
				isListed[replica.ShardId], shards = true, append(shards, replica.Shard)
			}
		}
	}
	return shards
}

// checkZones returns an error if a leader's voters are in fewer zones than the cluster allows.
func (s *Snapshot) checkZones() error {
	clusterZones := map[string]bool{}
	for _, report := range s.reports {
		// Draining a zone's only node takes that zone out of use.
		if s.findStatus(report.Node.Id).GetNode().GetState() != wire.NodeState_NODE_STATE_DRAINING {
			clusterZones[report.Node.Zone] = true
		}
	}
	for name := range s.reports {
		for _, shard := range s.ListLedShards(name) {
			zones := map[string]bool{}
			for _, replica := range shard.Replicas {
				if replica.IsVoter() {
					zones[s.findStatus(replica.NodeId).GetNode().GetZone()] = true
				}
			}
			if len(zones) < min(len(clusterZones), topology.ReplicationFactor) {
				return fmt.Errorf("shard_id=%d has its voters in only %d zones", shard.ShardId, len(zones))
			}
		}
	}
	return nil
}

func (s *Snapshot) findStatus(nodeID uint64) *wire.NodeStatus {
	if index := slices.IndexFunc(s.status.Nodes, func(node *wire.NodeStatus) bool { return node.Node.Id == nodeID }); index >= 0 {
		return s.status.Nodes[index]
	}
	return nil
}

// WaitReplicated returns once every running node is a ready member, every shard has three caught-up
// voters, and check, unless it is nil, accepts that state.
func (c *Cluster) WaitReplicated(ctx context.Context, timeout time.Duration, check func(*Snapshot) error) (snapshot *Snapshot, err error) {
	err = c.waitUntil(ctx, timeout, func() (err error) {
		if snapshot, err = c.fetchSnapshot(ctx); err == nil && check != nil {
			err = check(snapshot)
		}
		return err
	})
	return snapshot, err
}

func (c *Cluster) fetchSnapshot(ctx context.Context) (snapshot *Snapshot, err error) {
	snapshot = &Snapshot{}
	if snapshot.status, err = adminclient.FetchStatus(ctx, c.pool, c.listRunningStorageAddresses()); err != nil {
		return nil, err
	}
	if status := snapshot.status; status.UnderReplicatedShardCount > 0 {
		return nil, fmt.Errorf("unavailable_shard_count=%d, under_replicated_shard_count=%d, first problem: %v",
			status.UnavailableShardCount, status.UnderReplicatedShardCount, status.Problems[0])
	}
	if snapshot.reports, err = c.fetchReports(ctx); err != nil {
		return nil, err
	}
	for name, report := range snapshot.reports {
		if member := snapshot.findStatus(report.Node.Id); !member.GetLive() || member.Node.IsRetired() || report.DiskFull || report.DiskStalled {
			return nil, fmt.Errorf("%s is not a live member with a working disk", name)
		}
	}
	for _, name := range c.listAllNames() {
		if c.isRunning(name) {
			err = errors.Join(err, c.checkReady(ctx, name))
		}
	}
	return snapshot, err
}

func (c *Cluster) checkReady(ctx context.Context, name string) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, c.credentials.FormatURL(findNode(c.processes, name).AdminAddress, "/readyz"), nil)
	if err != nil {
		return err
	}
	response, err := c.credentials.NewHTTPClient(requestTimeout).Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	return expectTrue(response.StatusCode == http.StatusOK, "%s is not ready", name)
}
