package storage

import (
	"slices"
	"sync/atomic"
	"time"
)

// A stall moves the node's shards to its peers, which helps only if the cause is this node's disk. A
// starved process sees its fsyncs return late, and a write load that saturates one disk saturates
// its peers' too; elections would add to both. So the stall timeout is stallTimeoutFactor times the
// larger of the node's own scheduling delay and its peers' typical blocked time, from DiskStallTimeout
// up to maxStallTimeoutFactor times that.
const (
	stallTimeoutFactor    = 16
	maxStallTimeoutFactor = 10
	// peakDecayPerTick halves a peak in 1.7 s.
	peakDecayPerTick = 0.99
	// A node is starved if one of its ticks was this late within overloadMemory.
	starvedTickDelay = 100 * time.Millisecond
)

// stallDetector is written only by the ticker.
type stallDetector struct {
	// blockedTime grows by at most tickResolution per tick, so time in which the process did not run
	// does not count.
	blockedTime          time.Duration
	peakTickDelay        time.Duration
	tickAt, starvedUntil time.Duration
	peakBlockedTime      atomic.Int64
}

// observeTick takes the age of the oldest blocked operation at uptime now.
func (d *stallDetector) observeTick(now, blockedAge time.Duration) {
	var tickDelay time.Duration
	if d.tickAt != 0 {
		tickDelay = now - d.tickAt - tickResolution
	}
	if tickDelay > starvedTickDelay {
		d.starvedUntil = now + overloadMemory
	}
	d.tickAt, d.blockedTime = now, min(blockedAge, d.blockedTime+tickResolution)
	// The bound keeps a long pause from delaying the detection of a later stall.
	d.peakTickDelay = max(min(tickDelay, time.Second), decayPeak(d.peakTickDelay))
	d.peakBlockedTime.Store(int64(max(d.blockedTime, decayPeak(time.Duration(d.peakBlockedTime.Load())))))
}

func decayPeak(peak time.Duration) time.Duration {
	return time.Duration(peakDecayPerTick * float64(peak))
}

// computeTimeout uses the lower median of peerBlockedTimes, which it sorts, so that one healthy peer
// of two is enough for the shortest timeout.
func (d *stallDetector) computeTimeout(minTimeout time.Duration, peerBlockedTimes []time.Duration) time.Duration {
	typicalDelay := d.peakTickDelay
	if len(peerBlockedTimes) > 0 {
		slices.Sort(peerBlockedTimes)
		typicalDelay = max(typicalDelay, peerBlockedTimes[(len(peerBlockedTimes)-1)/2])
	}
	return min(max(stallTimeoutFactor*typicalDelay, minTimeout), maxStallTimeoutFactor*minTimeout)
}

// checkDiskStall runs once per tick.
func (n *Node) checkDiskStall() {
	// Workers wait for flushes, which never finish on a full disk although the log may still work.
	n.stall.observeTick(n.getUptime(), max(n.log.SyncAge(), n.scheduler.countBlockedTime(), n.store.StallAge()))
	// A stall ends only with its cause, whatever happens to the timeout.
	stalled := n.stall.blockedTime > n.config.DiskStallTimeout &&
		(n.disk.stalled.Load() || n.stall.blockedTime > n.stall.computeTimeout(n.config.DiskStallTimeout, n.listPeerBlockedTimes()))
	if n.disk.stalled.Swap(stalled) != stalled {
		n.logger.Warn("disk stall changed", "stalled", stalled)
		n.tickAllReplicas()
	}
}

func (n *Node) listPeerBlockedTimes() (blockedTimes []time.Duration) {
	for _, remote := range n.peers.load() {
		if state := remote.state.Load(); state.live {
			blockedTimes = append(blockedTimes, state.peakBlockedTime)
		}
	}
	return blockedTimes
}
