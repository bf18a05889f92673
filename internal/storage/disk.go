package storage

import (
	"cmp"
	"sync/atomic"
	"time"

	"github.com/kiwave/kvgate/internal/health"
)

const (
	diskCheckInterval = 250 * time.Millisecond
	// maxFullExtension bounds how long a disk that has regained its reserve stays full while it is compacted.
	maxFullExtension = 5 * time.Second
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
	// uncompactedMemTableCount is how many memtables are flushed before a compaction has dropped the rows that they overwrite.
	// See journal/placement-objective.md.
	uncompactedMemTableCount = 5
)

// A diskBudget has the amounts of free space below which a node changes its behavior, in the order in
// which a filling disk passes them (journal/full-disks.md).
type diskBudget struct{ reserveBytes int64 }

// getLogShrinkBytes is the free space that the Raft log leaves, down to getMinLogBytes.
func (b diskBudget) getLogShrinkBytes() int64 { return 2 * b.reserveBytes }

// getLowBytes is the free space below which the disk is low, and the Raft log gives up its pins.
func (b diskBudget) getLowBytes() int64 { return b.reserveBytes * 3 / 2 }

func (b diskBudget) classifySpace(freeBytes int64) health.SpaceLevel {
	switch {
	case freeBytes >= b.getLowBytes():
		return health.SpaceAmple
	case freeBytes >= b.reserveBytes:
		return health.SpaceLow
	case freeBytes >= b.reserveBytes/2:
		return health.SpaceFull
	case freeBytes >= b.reserveBytes/4:
		return health.SpaceCritical
	default:
		return health.SpaceExhausted
	}
}

// getReplicationFloorBytes is the free space below which the node accepts no snapshot, and only the entries
// that start a term. Above it, a shard can still advance its time, which expires rows and request records.
func (b diskBudget) getReplicationFloorBytes() int64 { return b.reserveBytes / 8 }

// getCompactionFloorBytes is the free space below which compactions fail, so that the log and the flushes do not.
func (b diskBudget) getCompactionFloorBytes() int64 { return b.reserveBytes / 16 }

func (b diskBudget) getMinLogBytes() int64 { return b.reserveBytes / 8 }

type diskHealth struct {
	// minReserveBytes and maxReserveBytes bound the reserve on this disk. They are set before the stores open.
	minReserveBytes, maxReserveBytes int64
	reserveBytes                     atomic.Int64
	// freeBytes is 0 if the file system does not report it.
	freeBytes atomic.Uint64
	// freeBytesAtLogStart is the latest sample of freeBytes, plus the space of all entries written before it.
	freeBytesAtLogStart atomic.Int64
	// level is the health.SpaceLevel as of the latest sample.
	level atomic.Uint32
	// fullAt is the uptime at which the reserve was last in use. Only checkDiskSpace uses it.
	fullAt time.Duration
	// isCompacted means that the disk is full and that reclamation has found no more tables to compact.
	isCompacted atomic.Bool
	// fullShardIDs is Load.FullShardIds as of the last tick, or nil if there are none.
	fullShardIDs atomic.Pointer[[]uint64]
	// reclaimUntil is the uptime until which the effects of a low disk last.
	reclaimUntil atomic.Int64
	// snapshotsRefusedUntil is the uptime until which a full disk accepts no snapshot.
	snapshotsRefusedUntil atomic.Int64
	// rejectsFiles means that a new file fails for lack of space, whatever the file system reports.
	rejectsFiles atomic.Bool
	// storeIDs is the result of identifyStores when the stores opened.
	storeIDs [2]fileID
	// unsavedStateVersion is the cluster state whose failed save was last logged. membershipLock guards it.
	unsavedStateVersion uint64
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

// readFreeBytes returns unknownFreeBytes if the file system reports no size. runDirectoryMonitor still finds such a disk
// full, or failed.
func (n *Node) readFreeBytes() int64 {
	// A failed flush deletes its output, which frees enough for the probe file.
	if n.disk.rejectsFiles.Load() || n.store.IsFlushBlocked() {
		return 0
	}
	usage, err := n.config.FS.GetDiskUsage(n.config.DataDir)
	if err != nil || usage.TotalBytes == 0 {
		return unknownFreeBytes
	}
	return int64(min(usage.AvailBytes, unknownFreeBytes-1))
}

func (n *Node) checkDiskSpace() {
	disk, writtenBytes := &n.disk, n.log.DurableBytes()
	freeBytes, storeBytes := n.readFreeBytes(), int64(n.store.Statistics().DiskBytes)
	budget := diskBudget{min(max(storeBytes/storeBytesPerReserveByte, disk.minReserveBytes), disk.maxReserveBytes)}
	disk.reserveBytes.Store(budget.reserveBytes)
	level := disk.extendFullLevel(n.scope.GetUptime(), budget.classifySpace(freeBytes), budget.classifySpace(n.estimateFreeBytes()))
	previous := health.SpaceLevel(disk.level.Swap(uint32(level)))
	disk.freeBytes.Store(uint64(freeBytes % unknownFreeBytes))
	disk.freeBytesAtLogStart.Store(freeBytes + diskBytesPerLogByte*writtenBytes)
	usableBytes, minLogBytes := n.log.SizeBytes()+freeBytes, budget.getMinLogBytes()
	n.log.LimitRetainBytes(max(usableBytes-budget.getLogShrinkBytes(), minLogBytes), max(usableBytes-budget.getLowBytes(), minLogBytes))

	if level >= health.SpaceLow {
		disk.reclaimUntil.Store(int64(n.scope.GetUptime() + reclamationDuration))
	}
	if level != previous && max(level, previous) >= health.SpaceFull {
		n.logger.Warn("disk space changed", "full", level >= health.SpaceFull, "exhausted", level == health.SpaceExhausted,
			"free_bytes", freeBytes, "reserve_bytes", budget.reserveBytes)
		n.replicas.TickAll()
	}
}

// extendFullLevel returns the level of a disk whose new sample is at level sampled, and whose estimate before it was at level
// estimated. A full disk stays full while it is low and reclamation still frees space. It would otherwise
// accept and refuse writes in turn with each compaction, and every such cycle breaks the actions in progress.
func (d *diskHealth) extendFullLevel(now time.Duration, sampled, estimated health.SpaceLevel) health.SpaceLevel {
	isFull := health.SpaceLevel(d.level.Load()) >= health.SpaceFull && !d.isCompacted.Load() && now-d.fullAt < maxFullExtension
	if max(sampled, estimated) >= health.SpaceFull {
		d.fullAt, isFull = now, true
	}
	if isFull && sampled == health.SpaceLow {
		return health.SpaceFull
	}
	return sampled
}

// getSpaceLevel includes the entries since the last sample.
func (n *Node) getSpaceLevel() health.SpaceLevel {
	return max(health.SpaceLevel(n.disk.level.Load()), n.disk.getBudget().classifySpace(n.estimateFreeBytes()))
}

// isDiskFull reports whether the reserve is in use. It is kept for deletes, flushes and compactions.
func (n *Node) isDiskFull() bool { return n.getSpaceLevel() >= health.SpaceFull }

// estimateFreeBytes subtracts the entries since the last sample, which could otherwise use up a small
// disk's reserve before the next one.
func (n *Node) estimateFreeBytes() int64 {
	return n.disk.freeBytesAtLogStart.Load() - diskBytesPerLogByte*n.log.AcceptedBytes()
}

// projectGrowthBytes returns the space that a disk needs above its reserve, if replicas take the rest, to stay below full.
// The log keeps getMinLogBytes on any disk. The reserve grows with the store.
func (n *Node) projectGrowthBytes() uint64 {
	budget := n.disk.getBudget()
	logBytes := max(budget.getMinLogBytes()-n.log.SizeBytes(), 0)
	statistics := n.store.Statistics()
	finalReserveBytes := (int64(statistics.DiskBytes) + int64(n.disk.freeBytes.Load())) / (storeBytesPerReserveByte + 1)
	reserveGrowthBytes := max(min(finalReserveBytes, n.disk.maxReserveBytes)-budget.reserveBytes, 0)
	return uint64(logBytes+reserveGrowthBytes) + uncompactedMemTableCount*statistics.MemTableBytes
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
	return n.hasReplicationSpace() && n.log.PendingBytes() < maxPendingLogBytes
}

// canFit is canAppend for the few entries that may use the last of the reserve.
func (n *Node) canFit(sizeBytes int) bool {
	return n.estimateFreeBytes() >= diskBytesPerLogByte*int64(sizeBytes) && n.log.PendingBytes() < maxPendingLogBytes
}

// hasReplicationSpace asks the file system if the disk is full. A compaction can then take what the last sample had left,
// and a follower that catches up would write its log into space that is gone.
func (n *Node) hasReplicationSpace() bool {
	freeBytes := n.estimateFreeBytes()
	if n.isDiskFull() {
		freeBytes = min(freeBytes, n.readFreeBytes()-diskBytesPerLogByte*n.log.PendingBytes())
	}
	return freeBytes >= n.disk.getBudget().getReplicationFloorBytes()
}
