package controller

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

// fetchReport takes the replicas from known, which may be nil, if they have not changed.
func fetchReport(ctx context.Context, pool *transport.Pool, address string, timeout time.Duration, known *wire.NodeReport) (*wire.NodeReport, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	request, report := &wire.NodeReportRequest{KnownReplicasDigest: known.GetReplicasDigest()}, &wire.NodeReport{}
	if err := pool.Get(address).Call(ctx, wire.Method_METHOD_NODE_REPORT, request, report); err != nil {
		return nil, err
	}
	if request.KnownReplicasDigest != 0 && report.ReplicasDigest == request.KnownReplicasDigest {
		report.Replicas, report.GatewayAddresses, report.DrainedGatewayAddresses = known.Replicas, known.GatewayAddresses, known.DrainedGatewayAddresses
	}
	return report, nil
}

// waitForReport retries until the node at address reports or ctx is done.
func waitForReport(ctx context.Context, pool *transport.Pool, address string) (*wire.NodeReport, error) {
	for {
		report, err := fetchReport(ctx, pool, address, clientCallTimeout, nil)
		if err == nil {
			return report, nil
		}
		if transport.FindDenial(err) != nil {
			return nil, err
		}
		if !sleepContext(ctx, retryDelay) {
			return nil, fmt.Errorf("wait for the storage node at address=%s: %w (last error: %w)", address, ctx.Err(), err)
		}
	}
}

// collectReports asks all addresses at once and returns the reports that arrive within timeout.
func collectReports(ctx context.Context, pool *transport.Pool, addresses []string, timeout time.Duration) []*wire.NodeReport {
	return updateReports(ctx, pool, addresses, timeout, nil)
}

// updateReports is collectReports for a caller that has earlier reports, by address.
func updateReports(ctx context.Context, pool *transport.Pool, addresses []string, timeout time.Duration, known map[string]*wire.NodeReport) []*wire.NodeReport {
	results := make([]*wire.NodeReport, len(addresses))
	var group sync.WaitGroup
	for index, address := range addresses {
		// A missing report is the signal that the node is down, whatever the error.
		group.Go(func() {
			results[index], _ = fetchReport(ctx, pool, address, timeout, known[address])
			// A host name that still resolved to its previous IP address has led to another node.
			if node := results[index].GetNode(); node != nil && node.Address != address {
				pool.Get(address).Reset()
			}
		})
	}
	group.Wait()
	var reports []*wire.NodeReport
	for _, report := range results {
		if report.GetNode() != nil {
			reports = append(reports, report)
		}
	}
	return reports
}

// listAddresses returns the addresses of the nodes that are not retired.
func listAddresses(state *wire.ClusterState) []string {
	var addresses []string
	for _, node := range state.GetNodes() {
		if !node.IsRetired() {
			addresses = append(addresses, node.Address)
		}
	}
	// A replaced node has the address of its successor.
	slices.Sort(addresses)
	return slices.Compact(addresses)
}

// A refusalError is the answer of a node that has changed nothing, and may accept a retry.
type refusalError struct{ error }

// callAdmin sends a request whose response is an AdminResponse. A rejection is a *RequestError.
func callAdmin(ctx context.Context, pool *transport.Pool, address string, method wire.Method, request transport.Marshaler) (*wire.ClusterState, error) {
	response := &wire.AdminResponse{}
	if err := pool.Get(address).Call(ctx, method, request, response); err != nil {
		return nil, err
	}
	switch {
	case response.Code == wire.CodeOK:
		return response.State, nil
	case response.Code.IsRefusal():
		return nil, refusalError{response.Err()}
	case response.Code == wire.CodeOutcomeUnknown:
		return nil, response.Err()
	default:
		return nil, &RequestError{Code: response.Code, Message: response.Message}
	}
}

// pushState sends state to all addresses at once: as delta, unless that is nil or does not apply. The
// control loop repeats a push that fails.
func (s *Service) pushState(ctx context.Context, state *wire.ClusterState, delta *wire.ClusterStateDelta, addresses []string) {
	ctx, cancel := context.WithTimeout(ctx, s.config.ReportTimeout)
	defer cancel()
	var group sync.WaitGroup
	for _, address := range addresses {
		group.Go(func() {
			if delta != nil {
				if _, err := callAdmin(ctx, s.pool, address, wire.Method_METHOD_PUSH_CLUSTER_DELTA, delta); err == nil || ctx.Err() != nil {
					return
				}
			}
			if _, err := callAdmin(ctx, s.pool, address, wire.Method_METHOD_PUSH_CLUSTER_STATE, state); err != nil {
				s.config.Logger.Debug("cluster state push failed", "address", address, "version", state.Version, "error", err)
			}
		})
	}
	group.Wait()
}
