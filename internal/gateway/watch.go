package gateway

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/kiwave/kvgate/internal/contexttime"
	"github.com/kiwave/kvgate/internal/jitter"
	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

const (
	// leadershipWait is long because a gateway has one such poll per storage node.
	leadershipWait = 10 * time.Second
	// singleSourceWait is short because it bounds how long a silent node hides a change.
	singleSourceWait = 3 * time.Second
	// startupWait applies until the first cluster state arrives: a seed may not have joined yet.
	startupWait = 500 * time.Millisecond
	// pollGrace is how long after max_wait a node counts as silent.
	pollGrace = 2 * time.Second
	// leadershipGrace is longer, because silence there resets the connection that carries requests.
	leadershipGrace = 5 * time.Second
	minPollBackoff  = 10 * time.Millisecond
	maxPollBackoff  = 500 * time.Millisecond
)

// repeatPoll calls poll until ctx ends, backs off after errors, and logs the start of an outage.
func (g *Gateway) repeatPoll(ctx context.Context, name string, poll func() error) {
	for failureCount := 0; ctx.Err() == nil; {
		err := poll()
		if err == nil || ctx.Err() != nil {
			failureCount = 0
			continue
		}
		if failureCount == 0 {
			g.config.Logger.Info("watch failed; serving from cached state", "watch", name, "error", err)
		}
		contexttime.Sleep(ctx, jitter.Spread(computeBackoff(failureCount, minPollBackoff, maxPollBackoff)))
		failureCount++
	}
}

// vtResponse is a message that can be decoded without aliasing the payload.
type vtResponse interface{ UnmarshalVT([]byte) error }

// copyingResponse keeps retained strings from pinning a connection's read buffer.
type copyingResponse struct{ vtResponse }

func (r copyingResponse) UnmarshalVTUnsafe(payload []byte) error { return r.UnmarshalVT(payload) }

func callWithTimeout(ctx context.Context, timeout time.Duration, channel *transport.Channel, method wire.Method, request transport.Marshaler, response vtResponse) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if err := channel.Call(ctx, method, request, copyingResponse{response}); err != nil {
		return fmt.Errorf("storage node %s: %w", channel.Address(), errors.Join(err, ctx.Err()))
	}
	return nil
}

// watchLeadership follows the shards that node leads, and announces the gateway to it.
func (g *Gateway) watchLeadership(ctx context.Context, node *storageNode, clusterID uint64) {
	g.waitForInitialPolicy()
	g.startGoroutine(func() { g.registerProcess(ctx, node, clusterID) })
	var digest uint64
	var announced []*wire.ShardLeader
	g.repeatPoll(ctx, "leadership", func() error {
		wait := jitter.Spread(leadershipWait)
		request := &wire.WatchLeadershipRequest{KnownDigest: digest, MaxWaitMs: uint32(wait.Milliseconds()), GatewayId: g.id, ClusterId: clusterID, NodeId: node.id}
		pollCtx, cancel := context.WithCancel(ctx)
		defer cancel()
		if g.announcement.Err() == nil {
			request.GatewayAddress, request.GatewayZone = g.config.Address, g.config.Zone
			// Withdraw interrupts the poll, so that the next one tells the node at once.
			defer context.AfterFunc(g.announcement, cancel)()
		}
		response := &wire.Leadership{}
		err := callWithTimeout(pollCtx, wait+leadershipGrace, node.channel, wire.Method_METHOD_WATCH_LEADERSHIP, request, response)
		if pollCtx.Err() != nil {
			return nil
		}
		if err == nil {
			g.recordListing(node)
		}
		wasFailing := node.isFailing()
		g.recordPoll(node, err)
		g.recordSuspects(node, response.SuspectedNodeIds)
		if errors.Is(err, context.DeadlineExceeded) {
			node.channel.Reset()
		}
		g.clock.ObserveTime(time.Now(), response.TimeMs)
		g.learnLeaders(response.Shards)
		if len(response.Shards) > 0 || node.isFailing() != wasFailing {
			g.refreshDirectory()
		}
		switch {
		case response.Digest != digest:
			digest, announced = response.Digest, response.Shards
			g.outages.recordLeaders(announced)
		case slices.ContainsFunc(announced, g.outages.isAffected):
			// The loss of a leadership changes no digest, so only the whole list shows whether the outage is over.
			digest = 0
		}
		return err
	})
}
