package usage

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

// RefreshTimeout is the longest time for which a storage node measures its shards before it answers.
const RefreshTimeout = 2 * time.Second

// Answers has what the servers of a cluster have returned.
type Answers struct {
	ClusterID uint64
	// StartedAt precedes every request.
	StartedAt time.Time
	Gateways  []Answer[*wire.GatewayUsage]
	Nodes     []Answer[*wire.NodeUsage]
	// IsListOutdated means that the status, which lists those servers, could not be confirmed.
	IsListOutdated bool
}

// An Answer has either the response of a server or an error.
type Answer[Response any] struct {
	// Name is the address of a gateway, or the name of a storage node.
	Name       string
	Response   Response
	ReceivedAt time.Time
	Err        error
}

// FetchAnswers asks the gateways of status, and then its storage nodes. In that order, the nodes have the last report of
// a gateway that has just stopped. Each of the two rounds has timeout, apart from the nodes' RefreshTimeout.
func FetchAnswers(ctx context.Context, pool *transport.Pool, status *wire.ClusterStatus, timeout time.Duration) *Answers {
	answers := &Answers{ClusterID: status.ClusterId, StartedAt: time.Now(), IsListOutdated: status.MayBeOutdated}
	request := &wire.UsageRequest{ClusterId: status.ClusterId}
	answers.Gateways = askGateways(ctx, pool, status, request, timeout)
	answers.Nodes = askNodes(ctx, pool, status, request, timeout+RefreshTimeout)
	return answers
}

// FetchStoredBytes sums the latest measurements of the storage nodes of status, and starts none.
func FetchStoredBytes(ctx context.Context, pool *transport.Pool, status *wire.ClusterStatus, timeout time.Duration) StoredReport {
	request := &wire.UsageRequest{ClusterId: status.ClusterId, IsStoredBytesOnly: true}
	return (&Answers{Nodes: askNodes(ctx, pool, status, request, timeout)}).SumStoredBytes()
}

func askGateways(
	ctx context.Context, pool *transport.Pool, status *wire.ClusterStatus, request *wire.UsageRequest, timeout time.Duration,
) []Answer[*wire.GatewayUsage] {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	answers := make([]Answer[*wire.GatewayUsage], len(status.GatewayAddresses))
	var calls sync.WaitGroup
	for index, address := range status.GatewayAddresses {
		calls.Go(func() {
			response := &wire.GatewayUsage{}
			err := pool.Get(address).Call(ctx, wire.Method_METHOD_READ_USAGE, request, response)
			if err == nil && response.ClusterId != status.ClusterId {
				err = fmt.Errorf("it belongs to cluster_id=%016x", response.ClusterId)
			}
			answers[index] = Answer[*wire.GatewayUsage]{address, response, time.Now(), err}
		})
	}
	calls.Wait()
	return answers
}

func askNodes(
	ctx context.Context, pool *transport.Pool, status *wire.ClusterStatus, request *wire.UsageRequest, timeout time.Duration,
) []Answer[*wire.NodeUsage] {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	// A former identity can have the address of its successor.
	nodes := slices.DeleteFunc(slices.Clone(status.Nodes), func(node *wire.NodeStatus) bool {
		return node.Node.IsRetired() || node.Node.State == wire.NodeState_NODE_STATE_REPLACED
	})
	answers := make([]Answer[*wire.NodeUsage], len(nodes))
	var calls sync.WaitGroup
	for index, node := range nodes {
		calls.Go(func() {
			response := &wire.NodeUsage{}
			err := pool.Get(node.Node.Address).Call(ctx, wire.Method_METHOD_READ_USAGE, request, response)
			if err == nil && response.Stored == nil {
				err = fmt.Errorf("a node of another cluster has address=%s", node.Node.Address)
			}
			answers[index] = Answer[*wire.NodeUsage]{node.Node.Name, response, time.Now(), err}
		})
	}
	calls.Wait()
	return answers
}
