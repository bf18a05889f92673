package controller

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/kiwave/kvgate/internal/adminclient"
	"github.com/kiwave/kvgate/internal/placement"
	"github.com/kiwave/kvgate/internal/topology"
	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

// The controller needs every node, but heartbeats test only the links within a shard, so a cut link to another node evicts
// neither end. The controller therefore also calls each node that has missed a round through one that has reported.

// maxConcurrentRelays bounds the calls that one node relays at once.
const maxConcurrentRelays = 256

// A relayTable has an entry for each address that did not report directly in the last round.
type relayTable map[string]relay

type relay struct {
	address string
	// isWorking is true if the last round's report came through this relay.
	isWorking bool
}

// pollReports returns one round's reports. The relayed calls run beside the direct ones, so a dead node delays it no further.
func (l *controlLoop) pollReports(addresses []string) []*wire.NodeReport {
	relayed := make([]*wire.NodeReport, len(addresses))
	var group sync.WaitGroup
	for index, address := range addresses {
		if via, found := l.relays[address]; found {
			group.Go(func() { relayed[index] = l.fetchRelayedReport(via.address, address) })
		}
	}
	l.reports.evictReports(addresses)
	reports := adminclient.UpdateReports(l.ctx, l.pool, addresses, l.config.ReportTimeout, l.reports.byAddress)
	l.reports.storeReports(reports)
	group.Wait()

	isDirect, relayAddresses := map[string]bool{}, []string(nil)
	for _, report := range reports {
		isDirect[report.Node.Address] = true
		relayAddresses = append(relayAddresses, report.Node.Address)
	}
	next := relayTable{}
	for index, address := range addresses {
		switch {
		case isDirect[address]:
		case relayed[index] != nil:
			reports, next[address] = append(reports, relayed[index]), relay{l.relays[address].address, true}
		case len(relayAddresses) > 0:
			next[address] = relay{address: relayAddresses[rand.IntN(len(relayAddresses))]}
		}
	}
	l.relays = next
	return reports
}

// fetchRelayedReport returns nil after a failure.
func (s *Service) fetchRelayedReport(relayAddress, address string) *wire.NodeReport {
	ctx, cancel := context.WithTimeout(s.ctx, s.config.ReportTimeout)
	defer cancel()
	request, report := &wire.RelayRequest{Address: address, Request: &wire.RelayRequest_NodeReport{NodeReport: &wire.NodeReportRequest{}}}, &wire.NodeReport{}
	if s.pool.Get(relayAddress).Call(ctx, wire.Method_METHOD_RELAY, request, report) != nil || report.GetNode().GetAddress() != address {
		return nil
	}
	return report
}

// pushOutdatedNodes sends view.state to some of the live nodes that lack it. The next round repeats a push that fails.
func (l *controlLoop) pushOutdatedNodes(view *placement.ClusterView) {
	ctx, cancel := context.WithTimeout(l.ctx, l.config.ReportTimeout)
	defer cancel()
	var group sync.WaitGroup
	defer group.Wait()
	var directAddresses []string
	for _, address := range listOutdatedAddresses(view) {
		if via := l.relays[address]; via.isWorking {
			request := &wire.RelayRequest{Address: address, Request: &wire.RelayRequest_PushClusterState{PushClusterState: view.State}}
			group.Go(func() { _, _ = adminclient.CallAdmin(ctx, l.pool, via.address, wire.Method_METHOD_RELAY, request) })
		} else {
			directAddresses = append(directAddresses, address)
		}
	}
	l.pushState(ctx, view.State, nil, directAddresses)
}

func (s *Service) startRelay(call *transport.Call) {
	select {
	case s.relaySlots <- struct{}{}:
	default:
		call.Fail(fmt.Errorf("%d calls are already being relayed", maxConcurrentRelays))
		return
	}
	s.goroutines.Go(func() {
		defer func() { <-s.relaySlots }()
		request := &wire.RelayRequest{}
		if err := request.UnmarshalVT(call.Payload); err != nil {
			call.CloseConnection()
		} else if response, err := s.relayRequest(request); err != nil {
			call.Fail(err)
		} else {
			call.Reply(response)
		}
	})
}

// relayRequest calls only the members of the cluster.
func (s *Service) relayRequest(request *wire.RelayRequest) (transport.Marshaler, error) {
	if !slices.Contains(topology.ListAddresses(s.config.Node.ClusterState()), request.Address) {
		return nil, fmt.Errorf("address=%.128q is not that of a member", request.Address)
	}
	ctx, cancel := context.WithTimeout(s.ctx, s.config.StepTimeout)
	defer cancel()
	response := &wire.AdminResponse{}
	switch relayed := request.Request.(type) {
	case *wire.RelayRequest_NodeReport:
		return adminclient.FetchReport(ctx, s.pool, request.Address, s.config.ReportTimeout, nil)
	case *wire.RelayRequest_ShardAdmin:
		return response, s.pool.Get(request.Address).Call(ctx, wire.Method_METHOD_SHARD_ADMIN, relayed.ShardAdmin, response)
	case *wire.RelayRequest_PushClusterState:
		return response, s.pool.Get(request.Address).Call(ctx, wire.Method_METHOD_PUSH_CLUSTER_STATE, relayed.PushClusterState, response)
	default:
		return nil, fmt.Errorf("the request to relay to address=%s has no known type", request.Address)
	}
}
