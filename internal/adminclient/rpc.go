package adminclient

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/kiwave/kvgate/internal/contexttime"
	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

// FetchReport takes the replicas from known, which may be nil, if they have not changed.
func FetchReport(ctx context.Context, pool *transport.Pool, address string, timeout time.Duration, known *wire.NodeReport) (*wire.NodeReport, error) {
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

// WaitForReport retries until the node at address reports or ctx is done.
func WaitForReport(ctx context.Context, pool *transport.Pool, address string) (*wire.NodeReport, error) {
	for {
		report, err := FetchReport(ctx, pool, address, clientCallTimeout, nil)
		if err == nil {
			return report, nil
		}
		if transport.FindDenial(err) != nil {
			return nil, err
		}
		if !contexttime.Sleep(ctx, RetryDelay) {
			return nil, fmt.Errorf("wait for the storage node at address=%s: %w (last error: %w)", address, ctx.Err(), err)
		}
	}
}

// CollectReports asks all addresses at once and returns the reports that arrive within timeout.
func CollectReports(ctx context.Context, pool *transport.Pool, addresses []string, timeout time.Duration) []*wire.NodeReport {
	return UpdateReports(ctx, pool, addresses, timeout, nil)
}

// UpdateReports is CollectReports for a caller that has earlier reports, by address.
func UpdateReports(ctx context.Context, pool *transport.Pool, addresses []string, timeout time.Duration, known map[string]*wire.NodeReport) []*wire.NodeReport {
	results := make([]*wire.NodeReport, len(addresses))
	var group sync.WaitGroup
	for index, address := range addresses {
		// A missing report is the signal that the node is down, whatever the error.
		group.Go(func() {
			results[index], _ = FetchReport(ctx, pool, address, timeout, known[address])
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

// A refusalError is the answer of a node that has changed nothing, and may accept a retry.
type refusalError struct {
	error
	code wire.Code
}

// CallAdmin sends a request whose response is an AdminResponse. A rejection is a *RequestError.
func CallAdmin(ctx context.Context, pool *transport.Pool, address string, method wire.Method, request transport.Marshaler) (*wire.ClusterState, error) {
	response := &wire.AdminResponse{}
	if err := pool.Get(address).Call(ctx, method, request, response); err != nil {
		return nil, err
	}
	switch {
	case response.Code == wire.CodeOK:
		return response.State, nil
	case response.Code.IsRefusal():
		return nil, refusalError{response.Err(), response.Code}
	case response.Code == wire.CodeOutcomeUnknown:
		return nil, response.Err()
	default:
		return nil, &wire.RequestError{Code: response.Code, Message: response.Message}
	}
}

// ErrOutcomeUnknown wraps the error of a change that got no definite answer.
var ErrOutcomeUnknown = errors.New("the change may or may not have been applied")

const (
	// UpdateTimeout bounds a join or administration request on the node that serves it.
	UpdateTimeout = 10 * time.Second
	// RetryDelay separates two attempts of a call.
	RetryDelay = 50 * time.Millisecond
)

// ErrNotMember is the answer of a node that has neither been bootstrapped nor joined.
var ErrNotMember = errors.New("the node does not belong to a cluster yet")
