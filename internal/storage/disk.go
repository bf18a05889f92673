package storage

import (
	"cmp"
	"sync/atomic"
	"time"
)

const (
	diskCheckInterval  = 250 * time.Millisecond
	maxDiskReserve     = 1 << 30
	diskReserveDivisor = 5
	// maxPendingLogBytes bounds the log records that wait for the disk. Leaders refuse writes at
	// half of it, and followers drop entries at all of it.
	maxPendingLogBytes = 128 << 20
)

type diskHealth struct {
	freeBytes atomic.Uint64
	// full means that the reserve is in use. It is kept for deletes, flushes and compactions.
	full atomic.Bool
	// exhausted means that three quarters of the reserve are used, and no entry is accepted.
	exhausted atomic.Bool
	// stalled means that one fsync, the state machine's commits or every Raft worker has been blocked
	// for the stall timeout. Peers then treat the node as failed, although it still answers.
	stalled atomic.Bool
}

func (n *Node) runDiskMonitor() {
	for n.sleep(diskCheckInterval) {
		n.checkDiskSpace()
		n.gateways.prune(time.Now())
	}
}

func (n *Node) checkDiskSpace() {
	usage, err := n.config.FS.GetDiskUsage(n.config.DataDir)
	if err != nil {
		return
	}
	reserveBytes := cmp.Or(n.config.DiskReserveBytes, min(maxDiskReserve, usage.TotalBytes/diskReserveDivisor))
	n.disk.freeBytes.Store(usage.AvailBytes)
	n.disk.exhausted.Store(usage.AvailBytes < reserveBytes/4)
	if full := usage.AvailBytes < reserveBytes; n.disk.full.Swap(full) != full {
		n.logger.Warn("disk space changed", "full", full, "free_bytes", usage.AvailBytes, "reserve_bytes", reserveBytes)
		n.tickAllReplicas()
	}
}

// getWritePressure returns why the node cannot take more writes now, or "".
func (n *Node) getWritePressure() string {
	if n.log.PendingBytes() > maxPendingLogBytes/2 {
		return "the Raft log is waiting for the disk"
	}
	return n.store.WritePressure()
}

// canAppend reports whether a follower may accept entries.
func (n *Node) canAppend() bool {
	return !n.disk.exhausted.Load() && n.log.PendingBytes() < maxPendingLogBytes
}
