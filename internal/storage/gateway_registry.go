package storage

import (
	"context"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kiwave/kvgate/internal/health"
	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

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

// announcementGrace is how long a gateway stays listed after its watch should have been renewed.
const announcementGrace = 5 * time.Second

// drainRetention is how long a withdrawal is reported, so that a controller learns of it after an outage too.
const drainRetention = 10 * time.Minute
