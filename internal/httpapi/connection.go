package httpapi

import (
	"bufio"
	"cmp"
	"math/rand/v2"
	"net"
	"sync/atomic"
	"time"

	"github.com/kiwave/kvgate/internal/connlimit"
	"github.com/kiwave/kvgate/internal/quota"
)

const (
	// A gateway whose concurrency is over rebalanceThreshold times the fleet's mean closes the excess
	// fraction of its active connections once per rebalancePeriod or rebalanceRequestCount requests.
	rebalanceThreshold    = 1.1
	rebalancePeriod       = 250 * time.Millisecond
	rebalanceRequestCount = 16
)

// The values of connection.state.
const (
	stateNew = iota
	stateActive
	stateIdle
	stateClosed
)

// connection is an accepted connection. HTTP/1 serves its requests one at a time.
type connection struct {
	// Conn is the socket, and stream carries the plaintext.
	net.Conn
	stream  net.Conn
	reader  *bufio.Reader
	readErr error
	state   atomic.Int32
	headers connlimit.HeaderCounter
	// headerCharge covers the headers of a later request until they are complete. It has no pool during the first,
	// whose sender may have no credential.
	headerCharge            quota.Charge
	openedAt, lastRequestAt time.Time
	requestCount            int
	// writtenAt is the end of the latest write or wait for a turn. A request that arrived before then has waited for its own
	// client, for the connection's earlier requests or for that turn, which says nothing about the server's CPU.
	writtenAt time.Time
	// capFraction is this connection's share of the caps, from 0.5 to 1.
	capFraction float64
	// protectedTenant is the tenant within whose share the connection is exempt from eviction, or nil.
	protectedTenant *quota.Tenant
	// latestTenant is that of the latest request, and responseBytes the size of its response.
	latestTenant  *quota.Tenant
	responseBytes int
	// isShared is set once there has been another tenant, as on a proxy's connection.
	isShared bool
	action   inferredAction
	// overdueCount counts the requests from the one at which shouldRetire has first held.
	overdueCount int
}

// getArrivalTime returns when the data read last arrived, if the connection can tell. A process that waits for a CPU sees
// its queue only through that time.
func (c *connection) getArrivalTime() time.Time {
	if conn, ok := c.Conn.(interface{ ReceivedAt() time.Time }); ok {
		return conn.ReceivedAt()
	}
	return time.Now()
}

// getReceivedAt returns the arrival time, or writtenAt if that is later.
func (c *connection) getReceivedAt() time.Time {
	if arrivedAt := c.getArrivalTime(); arrivedAt.After(c.writtenAt) {
		return arrivedAt
	}
	return c.writtenAt
}

// securedConn is a connection with TLS.
type securedConn interface{ NetConn() net.Conn }

// protectWithinShare exempts the connection from eviction, unless the request's tenant has its share of the slots.
func (e *exchange) protectWithinShare() {
	if c := e.connection; c.protectedTenant != e.tenant {
		if c.protectedTenant = nil; e.server.limiter.ProtectWithinShare(c.stream, e.tenant) {
			c.protectedTenant = e.tenant
		}
	}
}

// protectConnection exempts the connection from eviction until unprotectConnection, or returns false. Beyond its tenant's share,
// a connection may be evicted only while it waits for the client. The reserve keeps it from taking the slots that other tenants need.
func (e *exchange) protectConnection() bool {
	c, s := e.connection, e.server
	return c.protectedTenant != nil || s.limiter.Protect(c.stream, s.options.MaxConnections/reservedConnectionDivisor)
}

func (e *exchange) unprotectConnection() {
	if e.connection.protectedTenant == nil {
		e.server.limiter.Unprotect(e.connection.stream)
	}
}

// countRequest decides whether the connection must end, or is due to. Only a response can end a connection without racing
// with the client's next request.
func (e *exchange) countRequest() {
	s, c := e.server, e.connection
	c.requestCount++
	// Idle connections leave about a quarter, so none has to be closed under its client.
	if s.connectionCount.Load()-s.inactiveCount.Load() > int64(s.options.MaxConnections*3/4) && !s.limiter.HasSmallTenant(c.stream) {
		e.isLast = true
	}
	if c.overdueCount > 0 || s.shouldRetire(c, e.startedAt) {
		c.overdueCount++
	}
	c.lastRequestAt = e.startedAt
}

// isRetiring reports whether the response ends a connection that is due.
func (e *exchange) isRetiring() bool {
	count := e.connection.overdueCount
	return count > maxStepCount || count > 0 && !e.mayNeedConnection()
}

// shouldRetire reports whether c has reached a cap, or is drawn to move to another gateway.
func (s *Server) shouldRetire(c *connection, now time.Time) bool {
	sinceLastRequest := now.Sub(c.lastRequestAt)
	maxAge, maxRequests, ratio := s.options.MaxConnectionAge, s.options.MaxConnectionRequests, 0.0
	if fleet := s.options.Fleet; fleet != nil {
		caps := fleet.ConnectionCaps()
		maxAge, maxRequests = cmp.Or(caps.HTTPMaxAge(), maxAge), cmp.Or(int(caps.GetHttpMaxRequests()), maxRequests)
		ratio = fleet.ConcurrencyRatio(now)
	}
	switch {
	case s.accepts.IsDelaying(now):
		// Its next connection would wait, and add to the others' wait.
		return false
	case maxAge > 0 && float64(now.Sub(c.openedAt)) >= c.capFraction*float64(maxAge):
		return true
	case maxRequests > 0 && float64(c.requestCount) >= c.capFraction*float64(maxRequests):
		return true
	case ratio > rebalanceThreshold && !s.options.DisableRebalancing:
		// The remaining lifetime is random rather than a lower cap, which every old connection would
		// reach at the same instant.
		return rand.Float64() < (1-rebalanceThreshold/ratio)*max(float64(sinceLastRequest)/float64(rebalancePeriod), 1.0/rebalanceRequestCount)
	}
	return false
}
