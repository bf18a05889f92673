package placement

import (
	"slices"
	"time"

	"github.com/kiwave/kvgate/internal/wire"
)

const maxChecksumsPerRound = 4

// checksumSchedule divides wall-clock time into slots and gives slot n to shard n modulo the shard
// count. A new controller therefore continues the cycle without persistent state.
type checksumSchedule struct {
	// The slots after previousSlot, up to currentSlot, are due in this round.
	previousSlot, currentSlot uint64
}

func (c *checksumSchedule) advanceTo(now time.Time, interval time.Duration, shardCount int) {
	slot := uint64(now.UnixNano()) / max(uint64(interval)/uint64(shardCount), 1)
	switch {
	case c.currentSlot == 0 || slot < c.currentSlot:
		c.previousSlot = slot
	default:
		// Skipping whole cycles bounds the backlog after a clock step and skips no shard.
		c.previousSlot = slot - (slot-c.currentSlot)%uint64(shardCount)
		if c.previousSlot == slot && slot != c.currentSlot {
			c.previousSlot -= uint64(shardCount)
		}
	}
	c.currentSlot = min(slot, c.previousSlot+maxChecksumsPerRound)
}

// planChecksums skips a shard that is unavailable or changing in its slot, until the next cycle.
func (p *planner) planChecksums() {
	for slot := p.history.checksums.previousSlot + 1; slot <= p.history.checksums.currentSlot; slot++ {
		if shard := p.shards[slot%uint64(len(p.shards))]; shard.acceptsStep() {
			request := &wire.ShardAdminRequest{Action: &wire.ShardAdminRequest_ComputeChecksum{ComputeChecksum: true}}
			p.addStep(shard, shard.Leader.Node, shard.Leader.Node, request, "compute the periodic checksum")
			shard.hasStep = true
		}
	}
}

// ChecksumMismatch is a difference between the replicas of a shard.
type ChecksumMismatch struct {
	// ChecksumIndex is that of the checksums, or of the counters of key versions.
	ShardID, ChecksumIndex uint64
	// CorruptNodeName is empty if there is no verdict.
	CorruptNodeName string
	// HasDiverged means that the replica has applied other writes, and is not merely damaged.
	HasDiverged bool
}

// observeChecksums updates the verdicts and returns the mismatches that it has not returned before.
func (h *History) observeChecksums(view *ClusterView) []ChecksumMismatch {
	var mismatches []ChecksumMismatch
	var replicas []*ReplicaView
	corrupt := map[replicaKey]bool{}
	for _, shard := range view.Shards {
		shardID := shard.Descriptor.ShardId
		// A replica with a verdict has no vote, since two that have diverged alike would outvote the leader.
		replicas = slices.DeleteFunc(append(append(replicas[:0], shard.Voters...), shard.Learners...), func(replica *ReplicaView) bool {
			key := replicaKey{shardID, replica.id}
			if h.corrupt[key] || replica.Report.GetCorrupt() {
				corrupt[key] = true
			}
			return corrupt[key]
		})
		var leader *ReplicaView
		if slices.Contains(replicas, shard.Leader) {
			leader = shard.Leader
		}
		for _, replica := range replicas {
			if leader == nil {
				break
			}
			if loser, index := judgeCounters(leader, replica, replicas); loser != nil {
				corrupt[replicaKey{shardID, loser.id}] = true
				mismatches = append(mismatches, ChecksumMismatch{shardID, index, loser.Node.Name, true})
				if loser == leader {
					leader = nil
				}
			}
		}
		replicas = slices.DeleteFunc(replicas, func(replica *ReplicaView) bool { return corrupt[replicaKey{shardID, replica.id}] })
		for _, replica := range replicas {
			if mismatch, isNew := h.judgeChecksum(shardID, replica, leader, replicas); isNew {
				mismatches = append(mismatches, mismatch)
				if mismatch.CorruptNodeName != "" {
					corrupt[replicaKey{shardID, replica.id}] = true
					// A child compares its own counters, but has no checksum until the next cycle.
					judgeChildren(view, shard, replica.id, mismatch.ChecksumIndex, corrupt)
				}
			}
		}
		judgeLearners(shard, corrupt)
	}
	h.corrupt = corrupt
	return mismatches
}

// judgeChecksum compares subject with replicas, which include it. leader is one of them, or nil.
func (h *History) judgeChecksum(shardID uint64, subject, leader *ReplicaView, replicas []*ReplicaView) (mismatch ChecksumMismatch, isNew bool) {
	equalCount, differing := compareChecksums(subject, replicas)
	if len(differing) == 0 || equalCount > 1 {
		return mismatch, false
	}
	mismatch = ChecksumMismatch{ShardID: shardID, ChecksumIndex: subject.Report.ChecksumIndex}
	slices.Sort(differing)
	otherCount := len(differing)
	switch distinctCount := len(slices.Compact(differing)); {
	case otherCount >= 2 && distinctCount == 1:
		mismatch.CorruptNodeName = subject.Node.Name
	case otherCount >= 2 && distinctCount == otherCount && leader != nil && leader.Report.ChecksumIndex == mismatch.ChecksumIndex:
		if subject == leader {
			return mismatch, false
		}
		mismatch.CorruptNodeName, mismatch.HasDiverged = subject.Node.Name, true
	case h.mismatchIndexes[shardID] == mismatch.ChecksumIndex:
		return mismatch, false
	}
	h.mismatchIndexes[shardID] = mismatch.ChecksumIndex
	return mismatch, true
}

// compareChecksums considers the replicas with a checksum at the same index as subject, which is one
// of them. It returns how many have the checksum of subject, and the checksums of the others.
func compareChecksums(subject *ReplicaView, replicas []*ReplicaView) (equalCount int, differing []uint64) {
	checksumIndex := subject.Report.GetChecksumIndex()
	for _, replica := range replicas {
		switch {
		case checksumIndex == 0 || replica.Report.GetChecksumIndex() != checksumIndex:
		case replica.Report.Checksum == subject.Report.Checksum:
			equalCount++
		default:
			differing = append(differing, replica.Report.Checksum)
		}
	}
	return equalCount, differing
}
