package storage

import (
	"errors"
	"slices"
	"time"

	"github.com/kiwave/kvgate/internal/storage/lifecycle"
	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

// handleWatchLeadership records the announcement on the reader goroutine, so that a withdrawal is
// never overtaken by the announcement before it.
func (n *Node) handleWatchLeadership(call *transport.Call, request *wire.WatchLeadershipRequest) {
	if err := n.checkClusterID(request.ClusterId); err != nil {
		call.Fail(err)
		return
	}
	if n.ClusterState() == nil {
		call.Fail(errors.New("the node belongs to no cluster"))
		return
	}
	if n.peers.CloseIfMisrouted(call, request.NodeId) {
		return
	}
	n.gateways.registerGateway(call.Context(), request, time.Now())
	started := n.scope.Spawn(func() {
		leadership, changed := n.leadership.waitUntil(call, n.Done(), request.MaxWaitMs, func(leadership *wire.Leadership) bool {
			return leadership.Digest != request.KnownDigest
		})
		response := &wire.Leadership{Digest: leadership.Digest, SuspectedNodeIds: leadership.SuspectedNodeIds, TimeMs: n.getShardTimeMs(leadership)}
		if changed {
			response.Shards = leadership.Shards
		}
		n.metrics.countWatchReply(response)
		call.Reply(response)
	})
	if !started {
		call.Fail(lifecycle.ErrClosed)
	}
}

// getShardTimeMs returns the time of one of the announced shards, on which one wrong clock has no effect, or 0.
func (n *Node) getShardTimeMs(announced *wire.Leadership) uint64 {
	for _, shard := range announced.Shards {
		if member := n.replicas.GetTable().ByShard[shard.ShardId]; member != nil {
			// Of two clocks that disagree, either can be the wrong one.
			if current, now := member.GetLeadership(), n.peers.ReadClock(); current != nil && !current.HasAmbiguousTime(now) {
				return current.GetTimeMs(now)
			}
		}
	}
	return 0
}

func (n *Node) runLeadershipPublisher() {
	const replyInterval = time.Second / announcementRepliesPerSecond
	// repaidAt is the uptime at which the burst is whole again.
	var repaidAt time.Duration
	for {
		select {
		case <-n.leadershipChanged:
			gatewayCount := len(n.gateways.list.load().GetAddresses())
			if n.rebuildLeadership(n.replicas.ListLeaderships()) && gatewayCount >= minPacedGatewayCount {
				now := n.scope.GetUptime()
				repaidAt = max(repaidAt, now) + time.Duration(gatewayCount)*replyInterval
				n.scope.Sleep(repaidAt - now - announcementBurstReplies*replyInterval)
			}
		case <-n.scope.Done():
			return
		}
	}
}

// rebuildLeadership changes the digest, and returns true, only if the node has gained a leadership.
// A gateway has no use for the loss of one: it waits for the next leader's announcement. A new suspect
// also changes the digest in a small fleet, where most gateways may have no traffic that shows it.
func (n *Node) rebuildLeadership(leaders []*wire.ShardLeader) (hasGained bool) {
	previous := n.leadership.load()
	leadership := &wire.Leadership{Digest: previous.GetDigest(), Shards: leaders, SuspectedNodeIds: n.listSuspectedNodeIDs()}
	announcesSuspect := len(n.gateways.list.load().GetAddresses()) < minPacedGatewayCount &&
		slices.ContainsFunc(leadership.SuspectedNodeIds, func(nodeID uint64) bool { return !slices.Contains(previous.GetSuspectedNodeIds(), nodeID) })
	if hasGained = previous == nil || !containsLeaders(previous.Shards, leadership.Shards); hasGained || announcesSuspect {
		// The previous digest is part of the input, so a set that returns gets a new digest.
		leadership.Digest = computeDigest(leadership)
	}
	n.leadership.store(leadership)
	return hasGained
}

// containsLeaders reports whether subset is a subsequence of leaders.
func containsLeaders(leaders, subset []*wire.ShardLeader) bool {
	for _, leader := range leaders {
		if len(subset) > 0 && isSameLeader(leader, subset[0]) {
			subset = subset[1:]
		}
	}
	return len(subset) == 0
}

func isSameLeader(left, right *wire.ShardLeader) bool {
	return left.ShardId == right.ShardId && left.Term == right.Term &&
		left.HashRange.GetFirst() == right.HashRange.GetFirst() && left.HashRange.GetLast() == right.HashRange.GetLast()
}

// Every announcement wakes every gateway. Without a limit, elections on starved nodes cause
// announcements that starve them further. The burst covers a failover at 600 gateways, and beyond it
// gateways learn the leaders from redirects.
const (
	announcementRepliesPerSecond = 150
	announcementBurstReplies     = 4800
	// minPacedGatewayCount exempts the fleets for which announcements cost too little to matter.
	minPacedGatewayCount = 64
)
