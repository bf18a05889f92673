package controller

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/kiwave/kvgate/internal/adminclient"
	"github.com/kiwave/kvgate/internal/placement"
	"github.com/kiwave/kvgate/internal/topology"
	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

const maxQueuedStatusCalls = 1024

// serveStatusCalls answers all waiting calls from one collection of reports. The collection starts
// after they arrived, so no answer describes a time before its request.
func (s *Service) serveStatusCalls() {
	for s.ctx.Err() == nil || len(s.statusCalls) > 0 {
		var calls []*transport.Call
		select {
		case call := <-s.statusCalls:
			calls = append(calls, call)
		case <-s.ctx.Done():
			continue
		}
		for range len(s.statusCalls) {
			calls = append(calls, <-s.statusCalls)
		}
		status := &wire.ClusterStatus{Error: adminclient.ErrNotMember.Error()}
		if state := s.config.Node.ClusterState(); state != nil {
			status = s.collectStatus(state)
		}
		for _, call := range calls {
			call.Reply(status)
		}
	}
}

// collectStatus uses the newest cluster state that a live node has. The local one can lack nodes that hold replicas.
func (s *Service) collectStatus(state *wire.ClusterState) *wire.ClusterStatus {
	view := s.collectView(s.ctx, topology.RelocateNodes(state, s.config.Node.FindAddress))
	isStateCurrent := true
	if source := view.FindNewerStateSource(); source != nil {
		newerState := s.fetchClusterState(source.Address)
		if isStateCurrent = newerState.GetClusterId() == state.ClusterId && newerState.GetVersion() > state.Version; isStateCurrent {
			view = s.collectView(s.ctx, topology.RelocateNodes(newerState, s.config.Node.FindAddress))
		}
	}
	status := placement.SummarizeStatus(view)
	if status.Error == "" {
		placement.ExplainBlockedMoves(view, s.config.Policy, status, time.Now(), s.probeLinks)
		status.ReporterName = s.config.NodeName
		status.MayBeOutdated = !isStateCurrent || !slices.ContainsFunc(view.Shards, func(shard *placement.ShardView) bool {
			return shard.Descriptor.ShardId == wire.MetadataShardID && shard.Leader != nil
		})
	}
	return status
}

// fetchClusterState returns nil after a failure.
func (s *Service) fetchClusterState(address string) *wire.ClusterState {
	ctx, cancel := context.WithTimeout(s.ctx, s.config.ReportTimeout)
	defer cancel()
	response := &wire.WatchClusterStateResponse{}
	if s.pool.Get(address).Call(ctx, wire.Method_METHOD_WATCH_CLUSTER_STATE, &wire.WatchClusterStateRequest{}, response) != nil {
		return nil
	}
	return response.State
}

// probeLinks is a placement.LinkProber.
func (s *Service) probeLinks(controller *placement.NodeView, targets []*placement.NodeView) {
	var group sync.WaitGroup
	for _, target := range targets {
		group.Go(func() {
			if s.fetchRelayedReport(controller.Address, target.Address) == nil {
				target.UnreachableController = controller
			}
		})
	}
	group.Wait()
}

func (s *Service) collectView(ctx context.Context, state *wire.ClusterState) *placement.ClusterView {
	return placement.NewClusterView(state, adminclient.CollectReports(ctx, s.pool, topology.ListAddresses(state), s.config.ReportTimeout))
}
