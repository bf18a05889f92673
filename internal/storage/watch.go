package storage

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/kiwave/kvgate/internal/health"
	"github.com/kiwave/kvgate/internal/storage/lifecycle"
	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

// watchable is an immutable value whose replacement can be awaited. The zero value holds a zero T.
type watchable[T any] struct {
	current atomic.Pointer[watchedValue[T]]
}

type watchedValue[T any] struct {
	value    T
	replaced chan struct{}
}

func (w *watchable[T]) load() (value T) {
	if current := w.current.Load(); current != nil {
		return current.value
	}
	return value
}

func (w *watchable[T]) store(value T) {
	if previous := w.current.Swap(&watchedValue[T]{value, make(chan struct{})}); previous != nil {
		close(previous.replaced)
	}
}

// waitUntil returns the first value for which isNew holds, or the current one and false when the
// wait ends. A value must have been stored before.
func (w *watchable[T]) waitUntil(call *transport.Call, stopped <-chan struct{}, maxWaitMs uint32, isNew func(T) bool) (T, bool) {
	timeout := time.After(getMaxWait(maxWaitMs))
	for {
		current := w.current.Load()
		if isNew(current.value) {
			return current.value, true
		}
		select {
		case <-current.replaced:
			continue
		case <-timeout:
		case <-call.Draining():
		case <-stopped:
		}
		return current.value, false
	}
}

func getMaxWait(maxWaitMs uint32) time.Duration {
	return min(time.Duration(maxWaitMs)*time.Millisecond, wire.MaxTimeout)
}

func (n *Node) handleWatchClusterState(call *transport.Call, request *wire.WatchClusterStateRequest) (response *wire.WatchClusterStateResponse) {
	defer func() { n.metrics.countWatchReply(response) }()
	state, changed := n.clusterState.waitUntil(call, n.Done(), request.MaxWaitMs, func(state *wire.ClusterState) bool {
		if state.GetVersion() == state.GetLastEquivalentVersion() {
			return state.GetFirstEquivalentVersion() > request.KnownVersion
		}
		return state.GetVersion() > request.KnownVersion
	})
	if !changed {
		return &wire.WatchClusterStateResponse{}
	}
	// A configuration change must not send the shard map to every gateway.
	if request.KnownVersion != 0 && state.TopologyVersion <= request.KnownVersion {
		state = &wire.ClusterState{ClusterId: state.ClusterId, Version: state.Version, Config: state.Config}
		return &wire.WatchClusterStateResponse{State: state, TopologyUnchanged: true}
	}
	if changes := n.shardHistory.Load().BuildChanges(request.KnownVersion); changes != nil && request.KeepsShards {
		return &wire.WatchClusterStateResponse{State: changes, OmitsKnownShards: true}
	}
	return &wire.WatchClusterStateResponse{State: state}
}

func (n *Node) handleWatchGateways(call *transport.Call, request *wire.WatchGatewaysRequest) *wire.GatewayList {
	list, changed := n.gateways.list.waitUntil(call, n.Done(), request.MaxWaitMs, func(list *wire.GatewayList) bool {
		return list.Digest != request.KnownDigest
	})
	response := &wire.GatewayList{Digest: list.Digest, ClusterId: n.ClusterState().GetClusterId()}
	if changed {
		response.Addresses, response.Zones, response.ZoneIndexes = list.Addresses, list.Zones, list.ZoneIndexes
	}
	n.metrics.countWatchReply(response)
	return response
}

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

// Every announcement wakes every gateway. Without a limit, elections on starved nodes cause
// announcements that starve them further. The burst covers a failover at 600 gateways, and beyond it
// gateways learn the leaders from redirects.
const (
	announcementRepliesPerSecond = 150
	announcementBurstReplies     = 4800
	// minPacedGatewayCount exempts the fleets for which announcements cost too little to matter.
	minPacedGatewayCount = 64
)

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

func computeDigest(message interface{ MarshalVT() ([]byte, error) }) uint64 {
	encoded, _ := message.MarshalVT() // It cannot fail for a message without required fields.
	return xxhash.Sum64(encoded)
}

// announcementGrace is how long a gateway stays listed after its watch should have been renewed.
const announcementGrace = 5 * time.Second

// drainRetention is how long a withdrawal is reported, so that a controller learns of it after an outage too.
const drainRetention = 10 * time.Minute

// gatewayRegistry lists the gateways that watch this node. Every gateway watches every storage
// node, so the list needs no consensus.
type gatewayRegistry struct {
	mutex   sync.Mutex
	entries map[uint64]announcement
	// drainedAt has the time of each address's withdrawal, until the address is announced again.
	drainedAt map[string]time.Time
	// isModified is true if entries has addresses that list may lack, or the reverse.
	isModified bool
	list       watchable[*wire.GatewayList]
	// observers is the result of health.SelectObservers for list, and observerCountsByZone counts it.
	observers            map[string]string
	observerCountsByZone atomic.Pointer[map[string]int]
	load                 fleetLoad
}

type announcement struct {
	address, zone string
	connection    context.Context
	expiresAt     time.Time
}

func (g *gatewayRegistry) registerGateway(connection context.Context, request *wire.WatchLeadershipRequest, now time.Time) {
	g.mutex.Lock()
	if g.entries == nil {
		g.entries, g.drainedAt = map[uint64]announcement{}, map[string]time.Time{}
	}
	previous := g.entries[request.GatewayId]
	g.entries[request.GatewayId] = announcement{
		address:    request.GatewayAddress,
		zone:       strings.Clone(request.GatewayZone),
		connection: connection,
		expiresAt:  now.Add(getMaxWait(request.MaxWaitMs) + announcementGrace),
	}
	if request.GatewayAddress != "" {
		delete(g.drainedAt, request.GatewayAddress)
	} else if previous.address != "" {
		g.drainedAt[strings.Clone(previous.address)] = now
	}
	isChanged := previous.address != request.GatewayAddress
	g.isModified = g.isModified || isChanged
	// Building the list for each of a large fleet's joins would be quadratic; the periodic prune does it.
	isUrgent := request.GatewayAddress == "" || len(g.entries) < minPacedGatewayCount
	g.mutex.Unlock()
	if isChanged && isUrgent {
		g.prune(now)
	}
}

func (g *gatewayRegistry) listDrainedAddresses() []string {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	maps.DeleteFunc(g.drainedAt, func(_ string, drainedAt time.Time) bool { return time.Since(drainedAt) > drainRetention })
	return slices.Sorted(maps.Keys(g.drainedAt))
}

// findObserverZone returns false for a gateway whose verdicts do not count.
func (g *gatewayRegistry) findObserverZone(gatewayID uint64) (string, bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	zone, isObserver := g.observers[g.entries[gatewayID].address]
	return zone, isObserver
}

// prune drops the gateways that have disconnected or gone silent, and publishes any change.
func (g *gatewayRegistry) prune(now time.Time) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for gatewayID, entry := range g.entries {
		if entry.address == "" || entry.connection.Err() != nil || now.After(entry.expiresAt) {
			delete(g.entries, gatewayID)
			g.isModified = true
		}
	}
	if !g.isModified && g.list.load() != nil {
		return
	}
	g.isModified = false
	list, zoneByAddress, countsByZone := &wire.GatewayList{}, make(map[string]string, len(g.entries)), map[string]int{}
	for _, entry := range g.entries {
		zoneByAddress[entry.address] = entry.zone
	}
	g.observers = health.SelectObservers(zoneByAddress)
	for _, zone := range g.observers {
		countsByZone[zone]++
	}
	g.observerCountsByZone.Store(&countsByZone)
	list.SetGateways(zoneByAddress)
	list.Digest = computeDigest(list)
	if list.Digest != g.list.load().GetDigest() {
		g.list.store(list)
	}
}
