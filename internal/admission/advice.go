package admission

import (
	"maps"
	"sync"
	"sync/atomic"
	"time"
)

// Advice remembers the levels that gateways returned to one client, so that it refuses a new action
// without sending. A gateway's own level counts only as far as the last two distinct gateways agree, so that one
// overloaded gateway does not keep the client from using the others. The storage nodes' level counts at once.
// A level fades within ReportLifetime, and actions of low rank always pass and renew it.
//
// The zero value is empty. It is safe for concurrent use, and takes no lock while empty.
type Advice struct {
	isActive atomic.Bool
	mutex    sync.Mutex
	entries  map[adviceKey]*adviceEntry
	sweptAt  time.Time
}

// adviceKey has a partition only if that is hot.
type adviceKey struct {
	Flow
	isStandalone bool
}

type adviceEntry struct {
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

// Record stores what gateway returned in its answer to ticket. storageLevel is the part of shedding.Level that every gateway applies.
func (a *Advice) Record(now time.Time, gateway string, ticket *Ticket, shedding Shedding, storageLevel float32) {
	if !(shedding.Level > 0) && !a.isActive.Load() {
		return
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.sweepLocked(now)
	key := adviceKey{ticket.Flow, ticket.IsStandalone}
	if !shedding.IsHotPartition {
		delete(a.entries, adviceKey{Flow{ticket.Tenant, ticket.Priority, max(ticket.Partition, 1)}, ticket.IsStandalone})
		key.Partition = 0
	}
	entry := a.entries[key]
	if entry == nil {
		if !(shedding.Level > 0) || len(a.entries) >= maxTenants {
			return
		}
		if a.entries == nil {
			a.entries = map[adviceKey]*adviceEntry{}
		}
		entry = &adviceEntry{}
		a.entries[key] = entry
		a.isActive.Store(true)
	}
	if entry.latest.gateway != gateway {
		entry.previous = entry.latest
	}
	entry.latest, entry.storageLevel = gatewayLevel{gateway, shedding.Level, now}, storageLevel
}

func (a *Advice) sweepLocked(now time.Time) {
	if now.Sub(a.sweptAt) < ReportLifetime {
		return
	}
	a.sweptAt = now
	maps.DeleteFunc(a.entries, func(_ adviceKey, entry *adviceEntry) bool { return entry.latest.getLevel(now) == 0 })
	a.isActive.Store(len(a.entries) > 0)
}

// Lookup returns the shedding that gateways would apply to ticket. It has none for an action in progress.
func (a *Advice) Lookup(now time.Time, ticket *Ticket) Shedding {
	if ticket.InProgress || !a.isActive.Load() {
		return Shedding{}
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.sweepLocked(now)
	key := adviceKey{ticket.Flow, ticket.IsStandalone}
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
