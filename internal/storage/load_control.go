package storage

import (
	"time"

	"github.com/kiwave/kvgate/internal/admission"
)

const (
	// sustainedOverloadAge is how long peers must be overloaded before this node compacts as if it were too.
	// A shorter burst leaves little backlog, and its recovery is not delayed by the peers' overloadMemory.
	sustainedOverloadAge = 30 * time.Second

	utilizationInterval = time.Second
)

// loadControl connects admission control with the compaction pacing. Only the ticker uses it.
type loadControl struct {
	cpuTime, cpuSampledAt time.Duration
	// peerOverloadFreeAt is the latest tick at which no live peer was overloaded.
	peerOverloadFreeAt time.Duration
}

// sampleLoad runs once per tick.
func (n *Node) sampleLoad() {
	now := n.getUptime()
	n.sampleUtilization(now)
	hasSustainedPeerOverload := n.loadControl.recordPeerOverload(now, n.hasOverloadedPeer())
	n.store.SetOverloaded(time.Since(n.admission.LastSheddingAt()) < admission.RetryAfter || hasSustainedPeerOverload)
	if n.store.HasBacklog() {
		n.admission.ObserveBacklog(time.Now())
	}
}

// recordPeerOverload reports whether some peer has been overloaded at every tick for sustainedOverloadAge.
// The peers' shedding can keep this node's queue short, although it applies the same writes as they do.
// If its compactions then used only idle time, their backlog would outlast the overload (journal/large-data.md).
func (h *loadControl) recordPeerOverload(now time.Duration, hasOverloadedPeer bool) bool {
	if !hasOverloadedPeer {
		h.peerOverloadFreeAt = now
	}
	return now-h.peerOverloadFreeAt >= sustainedOverloadAge
}

func (n *Node) hasOverloadedPeer() bool {
	for _, remote := range n.peers.load() {
		if state := remote.state.Load(); state.live && state.overloaded {
			return true
		}
	}
	return false
}

func (n *Node) sampleUtilization(now time.Duration) {
	history := &n.loadControl
	if elapsed := now - history.cpuSampledAt; elapsed >= utilizationInterval && n.config.ReadCPUTime != nil {
		cpuTime := n.config.ReadCPUTime()
		n.admission.ObserveUtilization(float64(cpuTime-history.cpuTime) / float64(elapsed) / float64(n.config.CPUCount))
		history.cpuTime, history.cpuSampledAt = cpuTime, now
	}
}
