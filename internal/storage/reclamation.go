package storage

import (
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kiwave/kvgate/internal/kv"
	"github.com/kiwave/kvgate/internal/storage/replica"
)

const (
	// reclamationDuration is how long a node goes on reclaiming after its disk was low, so that the rest of
	// a bulk deletion also returns its space.
	reclamationDuration = 10 * time.Minute
	// The memtable is flushed at these intervals while the disk is full, and during the rest of a reclamation.
	urgentFlushInterval, reclamationFlushInterval = time.Second, 20 * time.Second
	// recordPurgeInterval lets the shards of a node, whose records expire at the same hour, share a compaction.
	recordPurgeInterval = time.Minute
	// reclamationMarkerName is an empty file that makes the next process continue a reclamation.
	reclamationMarkerName = "reclaiming"
)

// isReclaimingSpace reports whether the disk is low, or was within reclamationDuration.
func (n *Node) isReclaimingSpace() bool {
	return n.scope.GetUptime() < time.Duration(n.disk.reclaimUntil.Load())
}

// runSpaceReclamation turns deleted and overwritten rows into free space.
func (n *Node) runSpaceReclamation() {
	// The previous process may have stopped while it reclaimed, and had no space for the marker.
	_, err := n.config.FS.Stat(n.directory.getPath(reclamationMarkerName))
	isMarked := err == nil
	if isMarked || int64(n.store.Statistics().DiskBytes) > n.readFreeBytes()/diskBytesPerReserveByte {
		n.disk.reclaimUntil.CompareAndSwap(0, int64(n.scope.GetUptime()+3*reclamationFlushInterval))
	}
	var flushedAt time.Duration
	// failureCount moves on from a table whose compaction does not fit.
	var failureCount int
	for interval := time.Duration(0); n.scope.Sleep(interval); {
		if n.store.TakeExpiredSurplus() {
			n.disk.reclaimUntil.Store(int64(n.scope.GetUptime() + reclamationDuration))
		}
		isReclaiming := n.isReclaimingSpace()
		if isReclaiming != isMarked && n.directory.setReclamationMarker(isReclaiming) == nil {
			isMarked = isReclaiming
		}
		if interval = diskCheckInterval; !isReclaiming {
			continue
		}
		// Urgent reclamation compacts every table into the last level. It would never end while puts are accepted.
		isUrgent, flushInterval := n.isDiskFull(), reclamationFlushInterval
		if isUrgent {
			flushInterval = urgentFlushInterval
			if revokedCount := n.store.RevokeSnapshots(); revokedCount > 0 {
				n.logger.Warn("revoked snapshots that kept dead rows on a full disk", "revoked_count", revokedCount)
			}
		}
		if n.scope.GetUptime()-flushedAt >= flushInterval {
			// A tombstone in the memtable frees nothing, and deletes alone may never fill it.
			if n.store.FlushContext(n.scope.Context()) != nil {
				return
			}
			flushedAt = n.scope.GetUptime()
		}
		foundTable, err := n.store.ReclaimSpace(n.scope.Context(), isUrgent, failureCount)
		n.disk.isCompacted.Store(isUrgent && !foundTable)
		switch {
		case errors.Is(err, kv.ErrNoSpaceToCompact):
			failureCount++
		case err != nil:
			n.scope.Fail(err)
			return
		case foundTable:
			failureCount, interval = 0, time.Millisecond
		}
	}
}

// setReclamationMarker does not sync: a lost marker only leaves dead rows until the disk is low again.
func (d *directory) setReclamationMarker(isPresent bool) error {
	path := d.getPath(reclamationMarkerName)
	if !isPresent {
		return d.fs.RemoveAll(path)
	}
	file, err := d.fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return file.Close()
}

// checkSnapshotSpace returns nil if the disk has room for the next chunk of a snapshot. A full disk takes
// no new replica, but it may use its reserve to replace one, because the snapshot may have fewer rows.
func (n *Node) checkSnapshotSpace(chunkBytes int, isNewReplica bool) error {
	disk, now := &n.disk, n.scope.GetUptime()
	switch {
	case !n.isDiskFull():
		return nil
	case isNewReplica || now < time.Duration(disk.snapshotsRefusedUntil.Load()):
		return errors.New("the disk is full")
	}
	if n.readFreeBytes() < disk.getBudget().getReplicationFloorBytes()+int64(chunkBytes) {
		disk.snapshotsRefusedUntil.Store(int64(now + replica.ReplacementSnapshotInterval/2))
		return errors.New("the snapshot does not fit in the disk's reserve")
	}
	return nil
}

// runLogExpiry removes the bytes of old log entries from the disk.
func (n *Node) runLogExpiry() {
	for n.scope.Sleep(recordPurgeInterval) {
		// A new segment that did not fit would stop the node.
		if !n.isDiskFull() {
			if err := n.log.ExpireSegments(n.config.WallClock()); err != nil {
				n.logger.Warn("expiring Raft log segments failed", "error", err)
			}
		}
	}
}

// runDeletedDataCompaction removes the bytes of expired request records and of purged partitions from the disk.
func (n *Node) runDeletedDataCompaction() {
	for n.scope.Sleep(recordPurgeInterval) {
		// Purges are due by replicated time, which a node without replicas does not have.
		nowMs := uint64(n.config.WallClock().UnixMilli())
		for _, member := range n.replicas.GetTable().ByHash {
			nowMs = max(nowMs, member.GetState().GetTimeMs())
		}
		if isCompactionStaggered(n.config.Zone, nowMs) {
			continue
		}
		// A failed store stops the node by itself, and the next pass repeats the work.
		if err := n.store.CompactDeletedData(n.scope.Context(), nowMs); err != nil && !n.scope.IsStopped() {
			n.logger.Warn("compacting expired request records and purged partitions failed", "error", err)
		}
	}
}

// isCompactionStaggered reports whether a node of zone leaves the compactions that are due at the full hour for later. Each zone has
// its own start in the first half of the hour, so the replicas of a shard rarely compact together.
func isCompactionStaggered(zone string, nowMs uint64) bool {
	const startCount, startInterval = 8, 4 * time.Minute
	// Names that differ only in their last character, as those of zones do, get different starts.
	var index uint64
	for _, character := range []byte(zone) {
		index += uint64(character)
	}
	return nowMs%uint64(time.Hour.Milliseconds()) < index%startCount*uint64(startInterval.Milliseconds())
}
