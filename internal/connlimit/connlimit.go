// Package connlimit caps the connections of a port, such that strangers cannot lock out its users. A
// connection is evictable until its server protects it, which it does once the peer has authenticated
// and sent a request. At the cap, a new connection replaces the oldest evictable one. A tenant's connections
// beyond its share stay evictable, so it can use a port that nobody else needs, and cannot lock out the others.
package connlimit

import (
	"container/list"
	"net"
	"sync"
	"time"
)

// gracePerConnection times the cap is the age below which a connection is not evicted, so that a burst of
// real clients does not evict its own members. A port of any size then evicts up to 4,000 a second.
const gracePerConnection = 250 * time.Microsecond

// GetGracePeriod returns the age at which one of slotCount connections may be evicted.
func GetGracePeriod(slotCount int) time.Duration {
	return time.Duration(slotCount) * gracePerConnection
}

// shareFactor is how many times the free or evictable slots one tenant may have protected, as in package limiter.
const shareFactor = 3

// Limiter is safe for concurrent use.
type Limiter struct {
	maxCount int
	// changed wakes an Admit that waits.
	changed chan struct{}

	mutex sync.Mutex
	// connections has each connection's element of evictable, or nil if it is protected.
	connections map[net.Conn]*list.Element
	// evictable has values of type candidate, oldest first.
	evictable list.List
	// tenants has the connections that ProtectWithinShare has protected, and countByTenant their numbers.
	tenants       map[net.Conn]any
	countByTenant map[any]int
}

type candidate struct {
	conn        net.Conn
	evictableAt time.Time
}

// New returns a limiter for maxCount connections.
func New(maxCount int) *Limiter {
	return &Limiter{
		maxCount: maxCount, changed: make(chan struct{}, 1), connections: map[net.Conn]*list.Element{},
		tenants: map[net.Conn]any{}, countByTenant: map[any]int{},
	}
}

// Admit counts conn, or returns false if the port is full of protected connections. It is called by the
// accept loop, and may wait for the oldest evictable connection to reach its grace period.
func (l *Limiter) Admit(conn net.Conn) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for len(l.connections) >= l.maxCount {
		if l.evictable.Len() == 0 {
			return false
		}
		oldest := l.evictable.Front().Value.(candidate)
		if delay := time.Until(oldest.evictableAt); delay > 0 {
			l.mutex.Unlock()
			select {
			case <-l.changed:
			case <-time.After(delay):
			}
		} else if time.Since(findDelayEnd(oldest.conn)) < GetGracePeriod(l.maxCount) {
			l.evictable.Remove(l.evictable.Front())
			l.addEvictableLocked(oldest.conn)
			continue
		} else {
			l.removeLocked(oldest.conn)
			l.mutex.Unlock()
			CloseSocket(oldest.conn)
		}
		l.mutex.Lock()
	}
	l.addEvictableLocked(conn)
	return true
}

// TryAdmit counts conn if a slot is free, and reports whether it has.
func (l *Limiter) TryAdmit(conn net.Conn) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	isFree := len(l.connections) < l.maxCount
	if isFree {
		l.addEvictableLocked(conn)
	}
	return isFree
}

// findDelayEnd returns when the server has last kept conn from authenticating, or zero. Its grace period starts again then.
func findDelayEnd(conn net.Conn) time.Time {
	switch wrapper := conn.(type) {
	case interface{ GetDelayEnd() time.Time }:
		return wrapper.GetDelayEnd()
	case interface{ NetConn() net.Conn }:
		return findDelayEnd(wrapper.NetConn())
	default:
		return time.Time{}
	}
}

// CloseSocket bypasses TLS, whose Close can wait for the peer.
func CloseSocket(conn net.Conn) {
	switch wrapper := conn.(type) {
	case interface{ CloseSocket() }:
		wrapper.CloseSocket()
	case interface{ NetConn() net.Conn }:
		CloseSocket(wrapper.NetConn())
	default:
		_ = conn.Close()
	}
}

// Protect exempts conn from eviction. It returns false if conn has been evicted, or if that would leave
// fewer than reservedCount slots that are free or evictable.
func (l *Limiter) Protect(conn net.Conn, reservedCount int) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	element, isAdmitted := l.connections[conn]
	if element == nil {
		return isAdmitted
	}
	if len(l.connections)-l.evictable.Len() >= l.maxCount-reservedCount {
		return false
	}
	l.removeLocked(conn)
	l.connections[conn] = nil
	return true
}

// ProtectWithinShare exempts conn from eviction if tenant then has at most its share of the slots, and makes it
// evictable otherwise. It replaces the connection's previous tenant, and reports whether conn is protected.
// tenant is any comparable value but nil.
func (l *Limiter) ProtectWithinShare(conn net.Conn, tenant any) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if _, isAdmitted := l.connections[conn]; !isAdmitted {
		return false
	}
	l.unprotectLocked(conn)
	if freeCount := l.maxCount - len(l.connections) + l.evictable.Len(); l.countByTenant[tenant]+1 > shareFactor*(freeCount-1) {
		return false
	}
	l.removeLocked(conn)
	l.connections[conn], l.tenants[conn] = nil, tenant
	l.countByTenant[tenant]++
	return true
}

// HasSmallTenant reports whether ProtectWithinShare has protected conn for a tenant with fewer connections than the mean.
func (l *Limiter) HasSmallTenant(conn net.Conn) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	tenant := l.tenants[conn]
	return tenant != nil && l.countByTenant[tenant]*len(l.countByTenant) < len(l.tenants)
}

// Unprotect makes conn evictable again.
func (l *Limiter) Unprotect(conn net.Conn) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.unprotectLocked(conn)
}

func (l *Limiter) unprotectLocked(conn net.Conn) {
	if element, isAdmitted := l.connections[conn]; isAdmitted && element == nil {
		l.removeLocked(conn)
		l.addEvictableLocked(conn)
	}
}

// Release forgets a closed connection, which need not have been admitted.
func (l *Limiter) Release(conn net.Conn) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.removeLocked(conn)
}

func (l *Limiter) addEvictableLocked(conn net.Conn) {
	l.connections[conn] = l.evictable.PushBack(candidate{conn, time.Now().Add(GetGracePeriod(l.maxCount))})
}

func (l *Limiter) removeLocked(conn net.Conn) {
	if element := l.connections[conn]; element != nil {
		l.evictable.Remove(element)
	}
	delete(l.connections, conn)
	if tenant := l.tenants[conn]; tenant != nil {
		delete(l.tenants, conn)
		if l.countByTenant[tenant]--; l.countByTenant[tenant] == 0 {
			delete(l.countByTenant, tenant)
		}
	}
	select {
	case l.changed <- struct{}{}:
	default:
	}
}
