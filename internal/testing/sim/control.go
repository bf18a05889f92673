package sim

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/kiwave/kvgate/internal/adminclient"
	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

const (
	callTimeout   = 5 * time.Second
	reportTimeout = 200 * time.Millisecond
	pollInterval  = 50 * time.Millisecond
)

// Call sends one request from OperatorHost to a storage node or a gateway.
func (c *Cluster) Call(name string, method wire.Method, request transport.Marshaler, response transport.Unmarshaler) error {
	ctx, cancel := context.WithTimeout(c.t.Context(), callTimeout)
	defer cancel()
	return c.Pool.Get(c.GetAdvertisedAddress(name)).Call(ctx, method, request, response)
}

// Execute sends one operation in the default namespace to a storage node or a gateway, without retries.
func (c *Cluster) Execute(name string, operation *wire.Operation) (*wire.Result, error) {
	request := &wire.Request{
		Namespace: "default", NamespaceId: 1, TimeoutUs: uint32((callTimeout / 2).Microseconds()),
		MaxResponseBytes: wire.MaxBatchBytes, Operations: []*wire.Operation{operation},
	}
	response := &wire.Response{}
	if err := c.Call(name, wire.Method_METHOD_EXECUTE, request, response); err != nil {
		return nil, err
	}
	if response.Failure != nil {
		return response.Failure, nil
	}
	return response.Results[0], nil
}

// Administer drains, undrains or removes a node, or applies a configuration.
func (c *Cluster) Administer(request *wire.ClusterAdminRequest) error {
	ctx, cancel := context.WithTimeout(c.t.Context(), callTimeout)
	defer cancel()
	_, err := adminclient.Administer(ctx, c.Pool, c.StorageAddresses(), request)
	c.logger.Info("administer", "request", request, "error", err)
	return err
}

// AdministerShard sends request to a storage node. It fills in request.NodeId.
func (c *Cluster) AdministerShard(name string, request *wire.ShardAdminRequest) error {
	report, err := c.GetReport(name)
	if err != nil {
		return err
	}
	request.NodeId = report.Node.Id
	response := &wire.AdminResponse{}
	if err := c.Call(name, wire.Method_METHOD_SHARD_ADMIN, request, response); err != nil {
		return err
	}
	return response.Err()
}

// GetStatus returns the status from any storage node.
func (c *Cluster) GetStatus() (*wire.ClusterStatus, error) {
	return adminclient.FetchStatus(c.t.Context(), c.Pool, c.StorageAddresses())
}

// GetReport returns a storage node's report.
func (c *Cluster) GetReport(name string) (*wire.NodeReport, error) {
	ctx, cancel := context.WithTimeout(c.t.Context(), reportTimeout)
	defer cancel()
	report, channel := &wire.NodeReport{}, c.Pool.Get(c.GetAdvertisedAddress(name))
	if err := channel.Call(ctx, wire.Method_METHOD_NODE_REPORT, &wire.NodeReportRequest{}, report); err != nil {
		return nil, fmt.Errorf("report of node=%s: %w", name, err)
	}
	// A dial during a move reaches the address's previous holder, and the connection outlasts the move.
	if actualName := report.Node.GetName(); actualName != name {
		channel.Reset()
		c.logger.Info("misrouted report", "node", name, "actual_node", actualName)
		return nil, fmt.Errorf("report of node=%s: the connection reached node=%s", name, actualName)
	}
	return report, nil
}

// GetReplicas returns the reports of a shard's replicas on the reachable nodes, by node name.
func (c *Cluster) GetReplicas(shardID uint64) map[string]*wire.ReplicaReport {
	names := c.StorageNames()
	reports := make([]*wire.NodeReport, len(names))
	var group sync.WaitGroup
	for index, name := range names {
		group.Go(func() { reports[index], _ = c.GetReport(name) })
	}
	group.Wait()
	replicas := map[string]*wire.ReplicaReport{}
	for index, report := range reports {
		for _, replica := range report.GetReplicas() {
			if replica.ShardId == shardID {
				replicas[names[index]] = replica
			}
		}
	}
	return replicas
}

// selectLeader returns the name of the serving replica with the highest term, or "".
func selectLeader(replicas map[string]*wire.ReplicaReport) string {
	var leaderName string
	for name, replica := range replicas {
		if replica.Serving && replica.Term > replicas[leaderName].GetTerm() {
			leaderName = name
		}
	}
	return leaderName
}

// FindLeader waits until a reachable node serves the shard, and returns its name.
func (c *Cluster) FindLeader(shardID uint64) string {
	c.t.Helper()
	var leaderName string
	c.WaitUntil(startTimeout, func() error {
		if leaderName = selectLeader(c.GetReplicas(shardID)); leaderName == "" {
			return fmt.Errorf("shard_id=%d has no leader", shardID)
		}
		return nil
	})
	return leaderName
}

// FindShard returns the ID of the shard that owns a partition key in the namespace of NewClient.
func (c *Cluster) FindShard(partition string) uint64 {
	c.t.Helper()
	for _, state := range c.listCachedStates() {
		for _, shard := range state.GetShards() {
			if shard.HashRange.Contains(c.options.Namespace.GetShardKey().HashPartition([]byte(partition))) {
				return shard.ShardId
			}
		}
	}
	c.t.Fatalf("no running node knows the shard of partition=%q", partition)
	return 0
}

// ListShardIDs returns, in order, the first shards and those in the cached state of any running node.
func (c *Cluster) ListShardIDs() []uint64 {
	shardIDs := c.listInitialShardIDs()
	for _, state := range c.listCachedStates() {
		for _, shard := range state.GetShards() {
			shardIDs = append(shardIDs, shard.ShardId)
		}
	}
	slices.Sort(shardIDs)
	return slices.Compact(shardIDs)
}

// listCachedStates returns the cluster state of each open storage node.
func (c *Cluster) listCachedStates() (states []*wire.ClusterState) {
	for _, name := range c.StorageNames() {
		process := c.Storage(name)
		if process == nil {
			continue
		}
		// Node is read once, because it becomes nil whenever the process reopens its directory.
		if node := process.Node(); node != nil {
			states = append(states, node.ClusterState())
		}
	}
	return states
}

func (c *Cluster) listInitialShardIDs() (shardIDs []uint64) {
	for shardID := range uint64(c.options.ShardCount + 1) {
		shardIDs = append(shardIDs, shardID)
	}
	return shardIDs
}

func appendChildIDs(shardIDs []uint64, parent *wire.ShardDescriptor) []uint64 {
	for _, split := range parent.Splits {
		shardIDs = append(shardIDs, split.Child.ShardId)
	}
	return shardIDs
}

// SplitShard makes one attempt to split a shard in the middle.
func (c *Cluster) SplitShard(shardID uint64) error {
	replicas := c.GetReplicas(shardID)
	leaderName := selectLeader(replicas)
	if leaderName == "" {
		return fmt.Errorf("shard_id=%d has no leader", shardID)
	}
	descriptor := replicas[leaderName].Shard
	split := &wire.SplitShard{ConfigIndex: descriptor.ConfigIndex, SplitHash: descriptor.HashRange.FindMiddleSplitPoint()}
	return c.AdministerShard(leaderName, &wire.ShardAdminRequest{ShardId: shardID, Action: &wire.ShardAdminRequest_SplitShard{SplitShard: split}})
}

// TransferLeadership returns once the node targetName leads the shard. The controller may move the
// leadership again after its StableDelay.
func (c *Cluster) TransferLeadership(shardID uint64, targetName string) {
	c.t.Helper()
	c.WaitUntil(startTimeout, func() error {
		replicas := c.GetReplicas(shardID)
		leaderName := selectLeader(replicas)
		if leaderName == targetName {
			return nil
		}
		action := &wire.ShardAdminRequest_TransferLeadershipTo{TransferLeadershipTo: replicas[targetName].GetReplicaId()}
		err := c.AdministerShard(leaderName, &wire.ShardAdminRequest{ShardId: shardID, Action: action})
		return errors.Join(fmt.Errorf("shard_id=%d has leader=%q, expected %s", shardID, leaderName, targetName), err)
	})
}

// WaitUntil polls check until it returns nil. After timeout it ends the test with the last error.
func (c *Cluster) WaitUntil(timeout time.Duration, check func() error) {
	c.t.Helper()
	if err := pollUntil(timeout, check); err != nil {
		c.t.Fatal(err)
	}
}

func pollUntil(timeout time.Duration, check func() error) error {
	for deadline := time.Now().Add(timeout); ; time.Sleep(pollInterval) {
		err := check()
		if err == nil {
			return nil
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("after timeout=%v: %w", timeout, err)
		}
	}
}

// WaitHealthy waits for CheckHealthy.
func (c *Cluster) WaitHealthy(timeout time.Duration) {
	c.t.Helper()
	c.WaitUntil(timeout, c.CheckHealthy)
}

// CheckHealthy returns nil if every shard is fully replicated and every running node is ready.
func (c *Cluster) CheckHealthy() error {
	status, err := c.GetStatus()
	if err != nil {
		return err
	}
	if len(status.Problems) > 0 {
		return fmt.Errorf("shards are under-replicated: %v", status.Problems)
	}
	for _, name := range c.NodeNames() {
		if process := c.Storage(name); process != nil && !process.Ready() {
			return errors.Join(fmt.Errorf("node=%s is not ready", name), process.Err())
		}
		if process := c.Gateway(name); process != nil && !process.Ready() {
			return fmt.Errorf("gateway=%s is not ready", name)
		}
	}
	return nil
}

// CompareChecksums fails the test unless, in every shard, all voters compute the same checksum at
// one new log index.
func (c *Cluster) CompareChecksums() {
	c.t.Helper()
	for shardIDs := c.listInitialShardIDs(); len(shardIDs) > 0; shardIDs = shardIDs[1:] {
		shardID := shardIDs[0]
		var descriptor *wire.ShardDescriptor
		var checksums []uint64
		var minIndex uint64
		c.WaitUntil(startTimeout, func() (err error) {
			replicas := c.GetReplicas(shardID)
			leaderName := selectLeader(replicas)
			if leaderName == "" {
				return fmt.Errorf("shard_id=%d has no leader", shardID)
			}
			descriptor = replicas[leaderName].Shard
			if minIndex == 0 {
				minIndex = replicas[leaderName].AppliedIndex + 1
			}
			if checksums, err = listVoterChecksums(replicas, replicas[leaderName], minIndex); err != nil {
				action := &wire.ShardAdminRequest_ComputeChecksum{ComputeChecksum: true}
				err = errors.Join(err, c.AdministerShard(leaderName, &wire.ShardAdminRequest{ShardId: shardID, Action: action}))
			}
			return err
		})
		if slices.Min(checksums) != slices.Max(checksums) {
			c.t.Errorf("the voters of shard_id=%d have different checksums=%x", shardID, checksums)
		}
		shardIDs = appendChildIDs(shardIDs, descriptor)
	}
}

func listVoterChecksums(replicas map[string]*wire.ReplicaReport, leader *wire.ReplicaReport, minIndex uint64) ([]uint64, error) {
	checksumByReplicaID := map[uint64]uint64{}
	for _, replica := range replicas {
		if replica.ChecksumIndex >= minIndex && replica.ChecksumIndex == leader.ChecksumIndex {
			checksumByReplicaID[replica.ReplicaId] = replica.Checksum
		}
	}
	var checksums []uint64
	for _, member := range leader.Shard.Replicas {
		if !member.IsVoter() {
			continue
		}
		checksum, found := checksumByReplicaID[member.Id]
		if !found {
			return nil, fmt.Errorf("replica_id=%d of shard_id=%d has no checksum at the leader's checksum_index=%d (min_index=%d)",
				member.Id, leader.ShardId, leader.ChecksumIndex, minIndex)
		}
		checksums = append(checksums, checksum)
	}
	return checksums, nil
}
