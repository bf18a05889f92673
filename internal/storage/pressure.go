package storage

import (
	"sync/atomic"
	"time"

	"github.com/kiwave/kvgate/internal/admission"
)

const (
	// slowDiskMemory is how long a node must be free of write pressure before its disk no longer counts
	// as slow. Pressure ends as soon as writes are refused or withheld, so one sample says little.
	slowDiskMemory = 10 * time.Second

	// Foreground traffic is congested if it waits this long in the request queue or for one fsync, or
	// if a snapshot raises its latency.
	congestedQueueDelay = 5 * time.Millisecond
	congestedSyncAge    = 50 * time.Millisecond
	congestionMemory    = time.Second
	// transferMemory bridges the gaps between the snapshots of one repair.
	transferMemory = 3 * time.Second
	// overloadMemory bridges the periods in which an overloaded node sheds nothing.
	overloadMemory = 2 * time.Second

	// A disk is also slow if its fsyncs are older than slowSyncAge for most of the time while those of
	// most peers are not. A leader applies an entry only after its own fsync.
	slowSyncAge           = 10 * time.Millisecond
	slowSyncWindow        = 1500 * time.Millisecond
	minSlowSyncPercent    = 50
	maxHealthySyncPercent = 15
)

// pressureHistory smooths the node's load signals. Only the ticker writes it.
type pressureHistory struct {
	// slow means that write pressure or slow fsyncs have lasted for half of DiskStallTimeout in total. The node then
	// hands its shards to other voters, because a leader under pressure has to refuse writes.
	slow atomic.Bool
	// congested makes the snapshots from and to this node yield.
	congested atomic.Bool
	// overloaded means that the node has shed load or was starved within overloadMemory. Peers then wait
	// longer for this node's heartbeats, and do not hand it their shards.
	overloaded atomic.Bool
	// compactionBacklog means that compactions were well behind within slowDiskMemory.
	compactionBacklog atomic.Bool

	slowSyncPercent atomic.Uint32
	latency         latencyMonitor

	slowSyncFraction          float64
	pressureDuration          time.Duration
	slowUntil, congestedUntil time.Duration
	// pressureFreeAt is the latest tick without write pressure.
	pressureFreeAt, backlogUntil     time.Duration
	uncongestedAt, transferringUntil time.Duration
}

// samplePressure runs once per tick.
func (n *Node) samplePressure() {
	history, now := &n.pressure, n.getUptime()
	hasPressure := n.getWritePressure() != ""
	if !hasPressure {
		history.pressureFreeAt = now
	}
	if n.sampleSyncAge() || hasPressure && n.isPressureLocal(now-history.pressureFreeAt) {
		history.pressureDuration += tickResolution
		history.slowUntil = now + slowDiskMemory
	} else if now >= history.slowUntil {
		history.pressureDuration = 0
	}
	if n.sampleLatency(now) || hasPressure || n.log.SyncAge() > congestedSyncAge || n.admission.GetDelay(time.Now(), admission.Queue) > congestedQueueDelay {
		history.congestedUntil = now + congestionMemory
	} else if now >= history.congestedUntil {
		history.uncongestedAt = now
	}
	sheddingAge := time.Since(n.admission.LastSheddingAt())
	history.overloaded.Store(now < n.stall.starvedUntil || sheddingAge < overloadMemory)
	if n.store.HasBacklog() {
		history.backlogUntil = now + slowDiskMemory
	}
	history.compactionBacklog.Store(now < history.backlogUntil)
	history.congested.Store(now < history.congestedUntil)
	if slow := history.pressureDuration >= n.config.DiskStallTimeout/2; history.slow.Swap(slow) != slow {
		n.tickAllReplicas()
		n.logger.Warn("disk speed changed", "slow", slow)
	}
}

// sampleSyncAge reports whether this node's fsyncs are much slower than those of its peers.
func (n *Node) sampleSyncAge() bool {
	history, sample := &n.pressure, 0.0
	if n.log.SyncAge() > slowSyncAge {
		sample = 1
	}
	history.slowSyncFraction += (sample - history.slowSyncFraction) * float64(tickResolution) / float64(slowSyncWindow)
	percent := uint32(100 * history.slowSyncFraction)
	history.slowSyncPercent.Store(percent)
	return percent >= minSlowSyncPercent &&
		n.hasHealthyPeerMajority(func(state *peerState) bool { return state.slowSyncPercent <= maxHealthySyncPercent })
}

// hasHealthyPeerMajority tells a fault of this node from one that the load causes everywhere.
func (n *Node) hasHealthyPeerMajority(isHealthy func(*peerState) bool) bool {
	healthyMargin := 0
	for _, remote := range n.peers.load() {
		switch state := remote.state.Load(); {
		case !state.live:
		case isHealthy(state):
			healthyMargin++
		default:
			healthyMargin--
		}
	}
	return healthyMargin > 0
}

// isPressureLocal reports whether write pressure that has lasted for pressureAge is a fault of this node.
// A bulk load keeps the compactions of all replicas behind, and each reaches write pressure in turn for a
// few seconds, so a peer with a backlog is no better leader unless the pressure lasts much longer.
func (n *Node) isPressureLocal(pressureAge time.Duration) bool {
	mayShareBacklog := n.store.HasBacklog() && pressureAge < maxStallTimeoutFactor*n.config.DiskStallTimeout
	return n.hasHealthyPeerMajority(func(state *peerState) bool {
		return state.writePressure == "" && !state.overloaded && (!mayShareBacklog || !state.compactionBacklog)
	})
}

// acceptsWrites reports whether the peer can take any new entry at once.
func (s *peerState) acceptsWrites() bool {
	return !s.diskFull && s.writePressure == ""
}

// acceptsEntries is acceptsWrites for a follower. One with a full disk still needs the deletes, and the
// entries before them.
func (s *peerState) acceptsEntries() bool {
	return !s.diskCritical && s.writePressure == ""
}

// getFollowerPressure returns why the followers cannot take more writes, or "". A minority under
// pressure is left behind instead; see isPausedFollower.
func (l *leadership) getFollowerPressure() string {
	for _, voter := range l.voters {
		if state := voter.peer.state.Load(); state.live && state.writePressure != "" && l.lacksQuorum(func(state *peerState) bool { return state.diskExhausted || state.writePressure != "" }) {
			return state.writePressure
		}
	}
	return ""
}
