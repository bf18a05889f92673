package admission

import (
	"maps"
	"sync"
	"sync/atomic"
	"time"
)

// ShedLevelCache remembers the levels that gateways returned to one client, so that it refuses a new action
// without sending. A gateway's own level counts only as far as the last two distinct gateways agree, so that one
// overloaded gateway does not keep the client from using the others. The storage nodes' level counts at once.
// A level fades within ReportLifetime, and actions of low rank always pass and renew it.
//
// The zero value is empty. It is safe for concurrent use, and takes no lock while empty.
type ShedLevelCache struct {
	isActive atomic.Bool
	mutex    sync.Mutex
	entries  map[shedLevelKey]*shedLevelEntry
	sweptAt  time.Time
}

// shedLevelKey has a partition only if that is hot.
type shedLevelKey struct {
	Flow
	isStandalone bool
}

type shedLevelEntry struct {
	latest, previous gatewayLevel
	// storageLevel arrived with latest.
	storageLevel float32
}

type gatewayLevel struct {
	gateway    string
	level      float32
	receivedAt time.Time
}

func (g *gatewayLevel) getLevel(now time.Time) float32 {
	return fadeLevel(g.level, now.Sub(g.receivedAt))
}

// Record stores what gateway returned in its answer to info. storageLevel is the part of shedding.Level that every gateway applies.
func (a *ShedLevelCache) Record(now time.Time, gateway string, info *RequestInfo, shedding Shedding, storageLevel float32) {
	if !(shedding.Level > 0) && !a.isActive.Load() {
		return
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.sweepLocked(now)
	key := shedLevelKey{info.Flow, info.IsStandalone}
	if !shedding.IsHotPartition {
		delete(a.entries, shedLevelKey{Flow{info.Tenant, info.Priority, max(info.Partition, 1)}, info.IsStandalone})
		key.Partition = 0
	}
	entry := a.entries[key]
	if entry == nil {
		if !(shedding.Level > 0) || len(a.entries) >= maxTenants {
			return
		}
		if a.entries == nil {
			a.entries = map[shedLevelKey]*shedLevelEntry{}
		}
		entry = &shedLevelEntry{}
		a.entries[key] = entry
		a.isActive.Store(true)
	}
	if entry.latest.gateway != gateway {
		entry.previous = entry.latest
	}
	entry.latest, entry.storageLevel = gatewayLevel{gateway, shedding.Level, now}, storageLevel
}

func (a *ShedLevelCache) sweepLocked(now time.Time) {
	if now.Sub(a.sweptAt) < ReportLifetime {
		return
	}
	a.sweptAt = now
	maps.DeleteFunc(a.entries, func(_ shedLevelKey, entry *shedLevelEntry) bool { return entry.latest.getLevel(now) == 0 })
	a.isActive.Store(len(a.entries) > 0)
}

// Lookup returns the shedding that gateways would apply to info. It has none for an action in progress.
func (a *ShedLevelCache) Lookup(now time.Time, info *RequestInfo) Shedding {
	if info.InProgress || !a.isActive.Load() {
		return Shedding{}
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.sweepLocked(now)
	key := shedLevelKey{info.Flow, info.IsStandalone}
	entry := a.entries[key]
	shedding := Shedding{IsHotPartition: entry != nil && key.Partition != 0}
	if entry == nil {
		key.Partition = 0
		entry = a.entries[key]
	}
	if entry != nil {
		confirmedLevel := max(entry.previous.getLevel(now), fadeLevel(entry.storageLevel, now.Sub(entry.latest.receivedAt)))
		shedding.Level = min(entry.latest.getLevel(now), confirmedLevel)
	}
	return shedding
}
