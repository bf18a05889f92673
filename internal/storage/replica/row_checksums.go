package replica

import (
	"slices"
	"time"

	"github.com/kiwave/kvgate/internal/health"
)

const (
	// These pace the pass to at most 40,000 rows and 16 MiB a second, so a node with 1 TB or 3 billion rows takes about a day.
	minRowChecksumInterval    = 12500 * time.Microsecond
	rowChecksumBytesPerSecond = 16 << 20
	idleRowChecksumInterval   = 5 * time.Second
)

// runRowChecksums adds a checksum to the rows of earlier entry versions, one shard after another. It
// waits while the node is congested, or short of the space that the new copies need.
func (s *Set) runRowChecksums() {
	for interval := idleRowChecksumInterval; s.config.Scope.Sleep(interval); {
		interval = idleRowChecksumInterval
		members := s.GetTable().ByHash
		index := slices.IndexFunc(members, func(member *Replica) bool { return len(member.GetState().GetRowChecksumCursor()) > 0 })
		if condition := s.host.GetHealth(); index < 0 || condition.IsCongested || condition.Space >= health.SpaceLow {
			continue
		}
		sizeBytes, err := members[index].addRowChecksums()
		if err != nil {
			s.config.Scope.Fail(err)
			return
		}
		interval = max(minRowChecksumInterval, time.Duration(sizeBytes)*time.Second/rowChecksumBytesPerSecond)
	}
}

// addRowChecksums runs one step, and returns the size of the rows that it has examined.
func (r *Replica) addRowChecksums() (sizeBytes int, err error) {
	shard := r.shard.Load()
	step, err := shard.FindRowsWithoutChecksum()
	if err != nil || step == nil {
		return 0, err
	}
	return step.SizeBytes, r.runShardTask(shard, func() error { return shard.AddRowChecksums(step) })
}
