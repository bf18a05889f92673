package transport

import (
	"cmp"
	"slices"
	"sync/atomic"
)

const (
	// unreservedDivisor is the response pool's limit divided by that of an unreservedBacklog. With one tenant's
	// share of reserved responses, that leaves a part of the pool free.
	unreservedDivisor = 8
	// maxUnreservedMessageBytes is the most that one response counts, so that a single large result of a write never
	// closes its connection.
	maxUnreservedMessageBytes = 1 << 20
)

// unreservedBacklog counts the unwritten responses that no share bounds, such as refusals and the answers to pings
// and probes. Pausing their connections is not enough: there are thousands, and a paused reader keeps its buffers.
// Only connections with a full socket count, because the others wait for this server's CPU.
type unreservedBacklog struct {
	limitBytes int64
	// evict must bring sizeBytes below limitBytes.
	evict      func()
	sizeBytes  atomic.Int64
	isEvicting atomic.Bool
}

// addUnreservedLocked also updates blockedBytes. Written bytes count as unreserved ones first, so that a busy
// connection accumulates none.
func (o *output) addUnreservedLocked(deltaBytes int64) {
	backlog := o.unreserved
	if backlog == nil {
		return
	}
	var blockedBytes int64
	if o.unreservedBytes = max(o.unreservedBytes+deltaBytes, 0); o.isBlocked {
		blockedBytes = o.unreservedBytes
	}
	if change := blockedBytes - o.blockedBytes.Swap(blockedBytes); change != 0 && backlog.sizeBytes.Add(change) > backlog.limitBytes {
		backlog.startEviction()
	}
}

func (b *unreservedBacklog) startEviction() {
	if !b.isEvicting.CompareAndSwap(false, true) {
		return
	}
	go func() {
		b.evict()
		// A response that was added meanwhile has started no eviction.
		if b.isEvicting.Store(false); b.sizeBytes.Load() > b.limitBytes {
			b.startEviction()
		}
	}()
}

// evictUnreserved closes the connections with the most unreserved responses, until a quarter of their limit is free.
func (s *Server) evictUnreserved() {
	connections := s.listConnections()
	sizes := make(map[*serverConnection]int64, len(connections))
	for _, connection := range connections {
		sizes[connection] = connection.output.blockedBytes.Load()
	}
	slices.SortFunc(connections, func(a, b *serverConnection) int { return cmp.Compare(sizes[a], sizes[b]) })
	var keptBytes int64
	for _, connection := range connections {
		if keptBytes += sizes[connection]; keptBytes > s.unreserved.limitBytes/4*3 {
			_ = connection.output.close(errEvicted)
		}
	}
}
