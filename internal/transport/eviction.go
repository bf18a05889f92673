package transport

import (
	"maps"
	"slices"
)

// An evictor runs while its pool refuses other transfers, at most once per
// quota.EvictionInterval. It closes the heavy connections that still hold what they held at its
// previous run.

func (s *Server) evictSlowSenders() {
	s.evictConnections(func(c *serverConnection) bool {
		messageID := c.decoder.heldMessageID.Load()
		return c.markedMessageID.Swap(messageID) == messageID && messageID != 0 && s.options.RequestPool.IsHeavy(&c.tenant.Load().Requests, nil)
	})
}

func (s *Server) evictSlowReaders() {
	remainingBytes := s.options.ResponsePool.GetEvictionSize()
	s.evictConnections(func(c *serverConnection) bool {
		if !c.output.markBacklog() || remainingBytes <= 0 {
			return false
		}
		remainingBytes -= c.responses.Used()
		return true
	})
}

func (s *Server) listConnections() []*serverConnection {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Collect(maps.Keys(s.connections))
}

func (s *Server) evictConnections(isSlow func(*serverConnection) bool) {
	for _, connection := range s.listConnections() {
		if isSlow(connection) {
			_ = connection.output.close(errEvicted)
		}
	}
}

// markBacklog records the end of the backlog, and reports whether data before the previous mark is
// still unwritten and the connection is heavy.
func (o *output) markBacklog() (isOverdue bool) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	isOverdue = o.writtenBytes < o.markedBytes
	o.markedBytes = o.writtenBytes + o.backlogBytes.Load()
	tenant := o.charge.Tenant
	if len(o.bulk) > 0 {
		tenant = o.bulk[len(o.bulk)-1].tenant
	}
	return isOverdue && o.charge.Pool.IsHeavy(tenant, o.charge.Peer)
}
