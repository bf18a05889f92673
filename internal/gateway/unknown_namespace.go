package gateway

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/kiwave/kvgate/internal/contexttime"
	"github.com/kiwave/kvgate/internal/wire"
)

// stateCheckTimeout bounds the wait for the metadata shard's nodes.
const stateCheckTimeout = 500 * time.Millisecond

// configCheckInterval spaces the checks that callers without a credential can cause.
const configCheckInterval = 20 * time.Millisecond

// unknownNamespaceResponse is a sentinel that is never sent.
var unknownNamespaceResponse = &wire.Response{}

// A stateCheck is one query of the metadata shard's nodes, which concurrent requests share.
type stateCheck struct {
	startedAt   time.Time
	hasMajority bool
	// namespaces has the names in the gateway's cluster state and in the later ones of the nodes.
	namespaces []string
	// revision is that of the latest configuration in those states.
	revision uint64
}

// answerUnknownNamespace ends e, whose namespace is not in the gateway's cluster state. That state may be
// outdated, and clients take CODE_NAMESPACE_NOT_FOUND as final, so a check must confirm it first.
func (g *Gateway) answerUnknownNamespace(now time.Time, e *execution, sizeBytes int) {
	reply := func(response *wire.Response) {
		e.span.End(response, e.getQueueDelay(now))
		e.reply(response)
	}
	if refusal := e.reserveRequest(now, e.callCount, sizeBytes); refusal != nil {
		reply(g.newFailureResponse(now, refusal))
		return
	}
	answer := func() {
		namespace := e.request.Namespace
		failure := wire.NewRefusal(wire.CodeUnavailable, unavailableRetryAfter,
			fmt.Sprintf("the gateway does not know namespace=%q, and cannot confirm that its cluster state is current", namespace))
		if check := g.waitForStateCheck(now, e.deadline); check.hasMajority && !slices.Contains(check.namespaces, namespace) {
			failure = wire.NewFailure(wire.CodeNamespaceNotFound, "namespace=%q does not exist", namespace)
		}
		e.resources.reservation.Release()
		reply(g.newFailureResponse(time.Now(), failure))
	}
	if !g.startGoroutine(answer) {
		answer()
	}
}

// ConfirmConfig reports whether most nodes of the metadata shard have no later configuration than the one that
// Config.OnConfig has received. It returns within about stateCheckTimeout.
func (g *Gateway) ConfirmConfig() bool {
	now := time.Now()
	if g.view.Load().version == 0 {
		return false
	}
	contexttime.Sleep(g.ctx, configCheckInterval-now.Sub(g.startedAt)%configCheckInterval)
	check := g.waitForStateCheck(now, now.Add(stateCheckTimeout))
	return check.hasMajority && check.revision <= g.view.Load().settings.revision
}

// waitForStateCheck returns a check that did not start before since, or the zero value at deadline.
func (g *Gateway) waitForStateCheck(since, deadline time.Time) stateCheck {
	for timeout := time.After(time.Until(deadline)); ; {
		select {
		case shared := <-g.stateChecks.DoChan("", func() (any, error) { return g.checkClusterState(), nil }):
			if check := shared.Val.(stateCheck); !check.startedAt.Before(since) {
				return check
			}
		case <-timeout:
			return stateCheck{}
		case <-g.ctx.Done():
			return stateCheck{}
		}
	}
}

func (g *Gateway) checkClusterState() stateCheck {
	ctx, cancel := context.WithCancel(g.ctx)
	defer cancel()
	startedAt, current := time.Now(), g.view.Load()
	nodeIndexes := current.replicaNodes[current.table.FindRoute(wire.MetadataHash).ShardID]
	// A failed call sends nil.
	responses := make(chan *wire.WatchClusterStateResponse, len(nodeIndexes))
	for _, index := range nodeIndexes {
		go func() {
			request, response := &wire.WatchClusterStateRequest{KnownVersion: current.version}, &wire.WatchClusterStateResponse{}
			if callWithTimeout(ctx, stateCheckTimeout, current.nodes[index].channel, wire.Method_METHOD_WATCH_CLUSTER_STATE, request, response) != nil {
				response = nil
			}
			responses <- response
		}()
	}
	namespaces, responseCount := slices.Collect(maps.Keys(current.settings.namespaces)), 0
	revision := current.settings.revision
	for range nodeIndexes {
		response := <-responses
		if response == nil || current.isMetadataMoved(response.State, nodeIndexes) {
			continue
		}
		for _, namespace := range response.State.GetConfig().GetNamespaces() {
			namespaces = append(namespaces, namespace.Name)
		}
		revision = max(revision, response.State.GetConfig().GetRevision())
		if responseCount++; responseCount > len(nodeIndexes)/2 {
			return stateCheck{startedAt: startedAt, hasMajority: true, namespaces: namespaces, revision: revision}
		}
	}
	// A metadata shard whose nodes are all retired was abandoned, and commits no later configuration.
	return stateCheck{startedAt: startedAt, hasMajority: len(nodeIndexes) == 0, namespaces: namespaces, revision: revision}
}

// isMetadataMoved reports whether later, which may be nil, has a voter of the metadata shard outside nodeIndexes.
// A majority of nodeIndexes then proves nothing.
func (m *membership) isMetadataMoved(later *wire.ClusterState, nodeIndexes []int32) bool {
	return slices.ContainsFunc(later.GetShards(), func(shard *wire.ShardDescriptor) bool {
		return shard.ShardId == wire.MetadataShardID && slices.ContainsFunc(shard.Replicas, func(replica *wire.Replica) bool {
			return replica.IsVoter() && !later.FindNode(replica.NodeId).IsRetired() && !slices.Contains(nodeIndexes, m.findNode(replica.NodeId))
		})
	})
}
