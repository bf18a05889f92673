package storage

import (
	"cmp"
	"sync/atomic"
	"time"
)

const (
	diskCheckInterval = 250 * time.Millisecond
	// The reserve is the working space of flushes and compactions, so it grows with the store: it is an eighth
	// of the store within these bounds, and never more than a fifth of the file system.
	minDiskReserveBytes, maxDiskReserveBytes = 1 << 30, 8 << 30
	storeBytesPerReserveByte                 = 8
	diskBytesPerReserveByte                  = 5

	maxLogRetainBytes, maxLogSegmentBytes = 1 << 30, 64 << 20
	// maxPendingLogBytes bounds the log records that wait for the disk. Leaders refuse writes at
	// half of it, and followers drop entries at all of it.
	maxPendingLogBytes = 128 << 20
	// diskBytesPerLogByte counts an entry in the log and again in a table.
	diskBytesPerLogByte = 2
)

// A diskBudget has the amounts of free space below which a node changes its behavior, in the order in
// which a filling disk passes them (journal/full-disks.md).
type diskBudget struct{ reserveBytes int64 }

// getLogShrinkBytes is the free space that the Raft log leaves, down to getMinLogBytes.
func (b diskBudget) getLogShrinkBytes() int64 { return 2 * b.reserveBytes }

// getLowBytes is the free space below which the node reclaims the space of dead rows at once.
func (b diskBudget) getLowBytes() int64 { return b.reserveBytes * 3 / 2 }

// getCriticalBytes is the free space below which leaders send the node only the entries that need its vote.
func (b diskBudget) getCriticalBytes() int64 { return b.reserveBytes / 2 }

// getExhaustedBytes is the free space below which the node takes no write of a client.
func (b diskBudget) getExhaustedBytes() int64 { return b.reserveBytes / 4 }

// getReplicationFloorBytes is the free space below which the node accepts no entry and no snapshot. Above
// it, a shard can still elect a leader and advance its time, which expires rows and request records.
func (b diskBudget) getReplicationFloorBytes() int64 { return b.reserveBytes / 8 }

// getCompactionFloorBytes is the free space below which compactions fail, so that the log and the flushes do not.
func (b diskBudget) getCompactionFloorBytes() int64 { return b.reserveBytes / 16 }

func (b diskBudget) getMinLogBytes() int64 { return b.reserveBytes / 8 }

type diskHealth struct {
	// minReserveBytes and maxReserveBytes bound the reserve on this disk. They are set before the stores open.
	minReserveBytes, maxReserveBytes int64
	reserveBytes                     atomic.Int64
	freeBytes                        atomic.Uint64
	// freeBytesAtLogStart is the latest sample of freeBytes, plus the space of all entries written before it.
	freeBytesAtLogStart atomic.Int64
	// low means that the free space is below getLowBytes. reclaimUntil is the uptime until which its effects last.
	low          atomic.Bool
	reclaimUntil atomic.Int64
	// full means that the reserve is in use. It is kept for deletes, flushes and compactions.
	full atomic.Bool
	// exhausted means that three quarters of the reserve are used, and deletes are refused too.
	exhausted atomic.Bool
	// snapshotsRefusedUntil is the uptime until which a full disk accepts no snapshot.
	snapshotsRefusedUntil atomic.Int64
}

func (d *diskHealth) getBudget() diskBudget { return diskBudget{d.reserveBytes.Load()} }

// fitToDisk derives the reserve and the sizes of the Raft log from the size of the file system.
func (n *Node) fitToDisk() {
	disk, config := &n.disk, &n.config
	disk.maxReserveBytes = maxDiskReserveBytes
	if usage, err := config.FS.GetDiskUsage(config.DataDir); err == nil && usage.TotalBytes > 0 {
		disk.maxReserveBytes = int64(min(usage.TotalBytes/diskBytesPerReserveByte, maxDiskReserveBytes))
	}
	disk.minReserveBytes = min(minDiskReserveBytes, disk.maxReserveBytes)
	if config.DiskReserveBytes != 0 {
		disk.minReserveBytes, disk.maxReserveBytes = int64(config.DiskReserveBytes), int64(config.DiskReserveBytes)
	}
	disk.freeBytesAtLogStart.Store(unknownFreeBytes)
	config.LogRetainBytes = cmp.Or(config.LogRetainBytes, min(disk.minReserveBytes, maxLogRetainBytes))
	config.LogSegmentBytes = cmp.Or(config.LogSegmentBytes, min(disk.minReserveBytes/16, maxLogSegmentBytes))
}

// unknownFreeBytes stands for the free space of a file system that does not report it.
const unknownFreeBytes = 1 << 62

func (n *Node) runDiskMonitor() {
	for n.scope.Sleep(diskCheckInterval) {
		n.checkDiskSpace()
		n.gateways.prune(time.Now())
	}
}

func (n *Node) checkDiskSpace() {
	disk, writtenBytes := &n.disk, n.log.DurableBytes()
	usage, err := n.config.FS.GetDiskUsage(n.config.DataDir)
	if err != nil {
		return
	}
	freeBytes, storeBytes := int64(min(usage.AvailBytes, unknownFreeBytes)), int64(n.store.Statistics().DiskBytes)
	budget := diskBudget{min(max(storeBytes/storeBytesPerReserveByte, disk.minReserveBytes), disk.maxReserveBytes)}
	disk.reserveBytes.Store(budget.reserveBytes)
	disk.freeBytes.Store(usage.AvailBytes)
	disk.freeBytesAtLogStart.Store(freeBytes + diskBytesPerLogByte*writtenBytes)
	n.log.LimitRetainBytes(max(n.log.SizeBytes()+freeBytes-budget.getLogShrinkBytes(), budget.getMinLogBytes()))

	if disk.low.Store(freeBytes < budget.getLowBytes()); disk.low.Load() {
		disk.reclaimUntil.Store(int64(n.scope.GetUptime() + reclamationDuration))
	}
	isFull, isExhausted := freeBytes < budget.reserveBytes, freeBytes < budget.getExhaustedBytes()
	wasFull, wasExhausted := disk.full.Swap(isFull), disk.exhausted.Swap(isExhausted)
	if wasFull != isFull || wasExhausted != isExhausted {
		n.logger.Warn("disk space changed", "full", isFull, "exhausted", isExhausted, "free_bytes", freeBytes, "reserve_bytes", budget.reserveBytes)
		n.replicas.TickAll()
	}
}

// estimateFreeBytes subtracts the entries since the last sample, which could otherwise use up a small
// disk's reserve before the next one.
func (n *Node) estimateFreeBytes() int64 {
	return n.disk.freeBytesAtLogStart.Load() - diskBytesPerLogByte*n.log.AcceptedBytes()
}

// getWritePressure returns why the node cannot take more writes now, or "".
func (n *Node) getWritePressure() string {
	if n.log.PendingBytes() > maxPendingLogBytes/2 {
		return "the Raft log is waiting for the disk"
	}
	return n.store.WritePressure()
}

// canAppend reports whether the node may add entries to its log.
func (n *Node) canAppend() bool {
	return n.estimateFreeBytes() >= n.disk.getBudget().getReplicationFloorBytes() && n.log.PendingBytes() < maxPendingLogBytes
}
