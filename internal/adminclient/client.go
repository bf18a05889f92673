package adminclient

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/kiwave/kvgate/internal/contexttime"
	"github.com/kiwave/kvgate/internal/topology"
	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

const (
	// statusHedgeDelay exceeds the default ReportTimeout, so a responsive node answers before it.
	statusHedgeDelay       = 700 * time.Millisecond
	statusHedgesPerTimeout = 8
	maxCurrentStatusCalls  = 8
	// statusGracePeriod covers a gateway that hedges, and then waits for a node that waits for a silent peer.
	statusGracePeriod   = 2 * time.Second
	clientCallTimeout   = 3 * time.Second
	adminAttemptTimeout = UpdateTimeout + 2*time.Second
	adminPassCount      = 3
)

var errNoAddresses = errors.New("no storage address is known")

// FetchStatus returns the status from the first of storageAddresses that can tell, so they must be of one
// cluster; see SelectCluster. It asks the next address when one fails or is slow.
// The Error field of the returned status is empty.
func FetchStatus(ctx context.Context, pool *transport.Pool, storageAddresses []string) (*wire.ClusterStatus, error) {
	return FetchClusterStatus(ctx, pool, storageAddresses, 0)
}

// FetchClusterStatus is FetchStatus, but unless clusterID is 0 it skips the nodes of other clusters.
func FetchClusterStatus(ctx context.Context, pool *transport.Pool, storageAddresses []string, clusterID uint64) (*wire.ClusterStatus, error) {
	type outcome struct {
		status *wire.ClusterStatus
		err    error
	}
	var group sync.WaitGroup
	defer group.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	outcomes := make(chan outcome, len(storageAddresses))
	hedgeDelay := statusHedgeDelay
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		// A node that waits for a silent peer's report needs ReportTimeout, so a short timeout hedges early.
		hedgeDelay = min(hedgeDelay, time.Until(deadline)/statusHedgesPerTimeout)
	}
	lastErr := errNoAddresses
	for startedCount, failedCount := 0, 0; failedCount < len(storageAddresses); {
		if startedCount < len(storageAddresses) {
			address := storageAddresses[startedCount]
			startedCount++
			group.Go(func() {
				status, err := FetchStatusFrom(ctx, pool, address)
				if otherID := status.GetClusterId(); clusterID != 0 && otherID != 0 && otherID != clusterID {
					err = fmt.Errorf("address=%s belongs to cluster_id=%016x, expected %016x", address, otherID, clusterID)
				}
				outcomes <- outcome{status, err}
			})
		}
		select {
		case result := <-outcomes:
			if result.err == nil {
				return findCurrentStatus(ctx, pool, storageAddresses, result.status), nil
			}
			lastErr = result.err
			failedCount++
		case <-time.After(hedgeDelay):
		}
	}
	return nil, fmt.Errorf("fetch the cluster status: %w", lastErr)
}

// findCurrentStatus replaces a status that may be outdated, as that of a node that is cut off, with a current one from
// the addresses that its reporter did not reach. It returns status if none arrives within statusHedgeDelay.
func findCurrentStatus(ctx context.Context, pool *transport.Pool, addresses []string, status *wire.ClusterStatus) *wire.ClusterStatus {
	if !status.MayBeOutdated || len(addresses) == 1 {
		return status
	}
	candidates := slices.DeleteFunc(slices.Clone(addresses), func(address string) bool {
		return slices.ContainsFunc(status.Nodes, func(node *wire.NodeStatus) bool { return node.Live && node.Node.GetAddress() == address })
	})
	candidates = candidates[:min(len(candidates), maxCurrentStatusCalls)]
	var group sync.WaitGroup
	defer group.Wait()
	ctx, cancel := context.WithTimeout(ctx, statusHedgeDelay)
	defer cancel()
	answers := make(chan *wire.ClusterStatus, len(candidates))
	for _, address := range candidates {
		group.Go(func() {
			answer, _ := FetchStatusFrom(ctx, pool, address) // After a failure, status stands.
			answers <- answer
		})
	}
	for range candidates {
		if answer := <-answers; answer.GetClusterId() == status.ClusterId && !answer.GetMayBeOutdated() {
			return answer
		}
	}
	return status
}

// A statusError is the reply of a live server that cannot tell the status.
type statusError string

func (e statusError) Error() string { return string(e) }

// FetchStatusFrom asks one address for the status, whose Error field is empty.
func FetchStatusFrom(ctx context.Context, pool *transport.Pool, address string) (*wire.ClusterStatus, error) {
	ctx, cancel := context.WithTimeout(ctx, clientCallTimeout)
	defer cancel()
	status := &wire.ClusterStatus{}
	if err := pool.Get(address).Call(ctx, wire.Method_METHOD_CLUSTER_STATUS, &wire.ClusterStatusRequest{}, status); err != nil {
		return nil, fmt.Errorf("address=%s: %w", address, err)
	}
	if status.Error != "" {
		return nil, fmt.Errorf("address=%s: %w", address, statusError(status.Error))
	}
	return status, nil
}

// ListDrainingNodes returns the draining nodes in state that an administrative request names by nameOrID.
func ListDrainingNodes(state *wire.ClusterState, nameOrID string) (nodes []*wire.Node) {
	for _, node := range state.GetNodes() {
		if node.State == wire.NodeState_NODE_STATE_DRAINING && topology.MatchesNode(node, nameOrID) {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// retryAdmin tries addresses in order, in adminPassCount passes, until one accepts or rejects request.
func retryAdmin(ctx context.Context, pool *transport.Pool, addresses []string, method wire.Method, request transport.Marshaler) (*wire.ClusterState, error) {
	return retryAttempts(ctx, addresses, func(ctx context.Context, address string) (*wire.ClusterState, error) {
		return CallAdmin(ctx, pool, address, method, request)
	})
}

// retryAttempts is retryAdmin with attempt in place of one call.
func retryAttempts(ctx context.Context, addresses []string, attempt func(context.Context, string) (*wire.ClusterState, error)) (*wire.ClusterState, error) {
	lastErr := errNoAddresses
	for pass := range adminPassCount {
		if pass > 0 && !contexttime.Sleep(ctx, 6*RetryDelay) {
			break
		}
		for _, address := range addresses {
			attemptCtx, cancel := context.WithTimeout(ctx, adminAttemptTimeout)
			state, err := attempt(attemptCtx, address)
			cancel()
			if _, rejected := errors.AsType[*wire.RequestError](err); err == nil || rejected {
				return state, err
			}
			lastErr = fmt.Errorf("address=%s: %w", address, err)
			if ctx.Err() != nil || transport.FindDenial(err) != nil {
				return nil, lastErr
			}
		}
	}
	return nil, lastErr
}
