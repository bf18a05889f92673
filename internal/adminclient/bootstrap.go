package adminclient

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"

	"github.com/kiwave/kvgate/internal/topology"
	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

// ErrAlreadyInitialized means that at least one node already belongs to a cluster. The other nodes
// join that cluster through their seeds.
var ErrAlreadyInitialized = errors.New("the cluster is already initialized")

// ErrPartlyInitialized means that only some nodes have the first state. The same call of Bootstrap completes it.
var ErrPartlyInitialized = errors.New("the cluster is partly initialized")

// Bootstrap creates a cluster with shardCount data shards on the storage nodes at addresses. It
// waits, until ctx is done, for all of them to listen. It never creates a second cluster: if a node
// already belongs to one, the error is ErrAlreadyInitialized, unless Bootstrap can complete an interrupted call with the same arguments.
func Bootstrap(ctx context.Context, network transport.Network, addresses []string, shardCount int) error {
	if err := topology.ValidateClusterSize(len(addresses), shardCount); err != nil {
		return err
	}
	pool := transport.NewPool(transport.ChannelOptions{Network: network})
	defer pool.Close()
	if _, err := waitForReports(ctx, pool, addresses); err != nil {
		return err
	}
	// A node may have restarted, or lost its disk, during the wait for the others.
	reports, err := waitForReports(ctx, pool, addresses)
	if err != nil {
		return err
	}
	initializedErr := checkUninitialized(reports)
	addressByNodeID := make(map[uint64]string, len(reports))
	for index, report := range reports {
		addressByNodeID[report.GetNode().GetId()] = addresses[index]
	}
	state, err := newInitialState(reports, shardCount)
	if initializedErr != nil {
		return completeBootstrap(ctx, pool, reports, addressByNodeID, state.GetClusterId(), initializedErr)
	}
	if err != nil {
		return err
	}
	bootstrapNode := func(report *wire.NodeReport) error {
		address := addressByNodeID[report.Node.Id]
		request := &wire.BootstrapRequest{State: state, Incarnation: report.Incarnation}
		_, err := retryAdmin(ctx, pool, []string{address}, wire.Method_METHOD_BOOTSTRAP, request)
		if _, isRejected := errors.AsType[*wire.RequestError](err); isRejected {
			// A later process of the node accepts the state in this way, and its replicas recover before they vote.
			_, err = retryAdmin(ctx, pool, []string{address}, wire.Method_METHOD_PUSH_CLUSTER_STATE, state)
		}
		if err != nil {
			return fmt.Errorf("bootstrap the node at address=%s: %w", address, err)
		}
		return nil
	}
	// The first node decides between concurrent calls, so that they cannot divide the nodes.
	if err := bootstrapNode(reports[0]); err != nil {
		return err
	}
	var group errgroup.Group
	for _, report := range reports[1:] {
		group.Go(func() error { return bootstrapNode(report) })
	}
	if err := group.Wait(); err != nil {
		// A rejection would claim that nothing has changed.
		return fmt.Errorf("%w: node %q has its state, but another has not: %s", ErrPartlyInitialized, reports[0].Node.Name, err.Error())
	}
	return nil
}

// completeBootstrap sends the state of clusterID to the nodes that have none. It returns initializedErr if there is no
// such node, or if another cluster has one of the nodes.
func completeBootstrap(ctx context.Context, pool *transport.Pool, reports []*wire.NodeReport, addressByNodeID map[uint64]string, clusterID uint64, initializedErr error) error {
	var memberAddress string
	var pendingAddresses []string
	for _, report := range reports {
		switch address := addressByNodeID[report.GetNode().GetId()]; report.ClusterId {
		case 0:
			pendingAddresses = append(pendingAddresses, address)
		case clusterID:
			memberAddress = address
		default:
			return initializedErr
		}
	}
	if len(pendingAddresses) == 0 {
		return initializedErr
	}
	// The nodes' zones may have changed since the first call, so the placement is not computed again.
	response := &wire.WatchClusterStateResponse{}
	if err := pool.Get(memberAddress).Call(ctx, wire.Method_METHOD_WATCH_CLUSTER_STATE, &wire.WatchClusterStateRequest{}, response); err != nil {
		return fmt.Errorf("fetch the cluster state from address=%s: %w", memberAddress, err)
	}
	for _, address := range pendingAddresses {
		if _, err := retryAdmin(ctx, pool, []string{address}, wire.Method_METHOD_PUSH_CLUSTER_STATE, response.State); err != nil {
			// A rejection would claim that nothing has changed.
			return fmt.Errorf("%w: initialize the node at address=%s: %s", ErrPartlyInitialized, address, err.Error())
		}
	}
	if response.State.InitialEntryVersion == nil {
		return errors.New("an earlier release began this initialization; the remaining nodes have joined, but cannot create its first replicas. " +
			"If 'kvgate status' lists unavailable shards and the cluster holds no data yet, empty every data directory and initialize it again")
	}
	return nil
}

// newInitialState sorts reports and derives the state from them alone, so that concurrent calls with
// the same nodes and shardCount create the same cluster.
func newInitialState(reports []*wire.NodeReport, shardCount int) (*wire.ClusterState, error) {
	slices.SortFunc(reports, func(a, b *wire.NodeReport) int {
		return cmp.Or(cmp.Compare(a.GetNode().GetName(), b.GetNode().GetName()), cmp.Compare(a.GetNode().GetId(), b.GetNode().GetId()))
	})
	nodes := make([]*wire.Node, len(reports))
	digestInput := binary.BigEndian.AppendUint64(nil, uint64(shardCount))
	for index, report := range reports {
		nodes[index] = report.Node
		digestInput = binary.BigEndian.AppendUint64(digestInput, report.GetNode().GetId())
	}
	state, err := topology.NewClusterState(max(xxhash.Sum64(digestInput), 1), nodes, shardCount)
	if err != nil {
		return nil, err
	}
	oldest := slices.MinFunc(reports, func(a, b *wire.NodeReport) int { return cmp.Compare(a.MaxEntryVersion, b.MaxEntryVersion) })
	if oldest.MaxEntryVersion > wire.EntryVersion1 {
		state.EntryVersion = oldest.MaxEntryVersion
	}
	state.InitialEntryVersion = new(state.EntryVersion)
	return state, nil
}

// waitForReports returns one report per address, in the same order.
func waitForReports(ctx context.Context, pool *transport.Pool, addresses []string) ([]*wire.NodeReport, error) {
	reports := make([]*wire.NodeReport, len(addresses))
	var group errgroup.Group
	for index, address := range addresses {
		group.Go(func() (err error) {
			reports[index], err = WaitForReport(ctx, pool, address)
			return err
		})
	}
	return reports, group.Wait()
}

func checkUninitialized(reports []*wire.NodeReport) error {
	var member *wire.NodeReport
	for _, report := range reports {
		if report.ClusterId == 0 {
			continue
		}
		if member != nil && member.ClusterId != report.ClusterId {
			return fmt.Errorf("the nodes belong to different clusters: %q has cluster_id=%016x and %q has cluster_id=%016x",
				member.GetNode().GetName(), member.ClusterId, report.GetNode().GetName(), report.ClusterId)
		}
		member = report
	}
	if member != nil {
		return fmt.Errorf("%w: node %q has cluster_id=%016x", ErrAlreadyInitialized, member.GetNode().GetName(), member.ClusterId)
	}
	return nil
}
