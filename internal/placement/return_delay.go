package placement

import (
	"maps"
	"time"
)

// A returnDelay keeps a shard from a node that could not keep it. No report shows the cause once the replica is gone, so the
// estimate that chose the node would choose it again. The zero value has ended.
type returnDelay struct {
	// backoff doubles with every removal, and ends at retryAt.
	backoff time.Duration
	retryAt time.Time
	// minFreeBytes is more free space than the removal can account for. The node needs it for another LearnerTimeout.
	minFreeBytes uint64
	// isOnlyCrowded means that the shard fitted, above maxBalancedDiskPercent. The delay then only sets targetIsCrowded.
	isOnlyCrowded bool
}

func (d returnDelay) hasEnded(node *nodePlan, now time.Time) bool {
	return !now.Before(d.retryAt) && (!node.hasKnownSpace() || node.Report.DiskFreeBytes >= d.minFreeBytes)
}

// planReturnDelay returns the delay that follows the removal of learner, or nil.
func (p *planner) planReturnDelay(shard *shardPlan, learner *ReplicaView) *returnDelay {
	node := p.getNode(learner)
	freeBytes, reserveBytes := node.Report.GetDiskFreeBytes(), node.Report.GetDiskReserveBytes()
	if node.Report.GetDiskFull() {
		// A disk can count as full for a moment after it has space again.
		freeBytes = min(freeBytes, reserveBytes)
	}
	minFreeBytes := freeBytes + shard.sizeBytes + reserveBytes/2
	switch {
	case node.Report.GetDiskFull() || shard.isRefusedMove(learner):
		return &returnDelay{minFreeBytes: minFreeBytes}
	case p.hasCutLink(shard.members, node):
		return &returnDelay{}
	case node.exceedsShare(node.storedBytes, maxBalancedDiskPercent):
		return &returnDelay{minFreeBytes: minFreeBytes, isOnlyCrowded: true}
	}
	return nil
}

// returnDelays is by shard ID and node ID.
type returnDelays map[uint64]map[uint64]returnDelay

func (r returnDelays) addDelay(shardID, nodeID uint64, delay returnDelay, now time.Time, policy Policy) {
	if r[shardID] == nil {
		r[shardID] = map[uint64]returnDelay{}
	}
	delay.backoff = min(max(2*r[shardID][nodeID].backoff, policy.StableDelay), policy.LearnerTimeout)
	delay.retryAt = now.Add(delay.backoff)
	r[shardID][nodeID] = delay
}

func (r returnDelays) deleteExpired(now time.Time, policy Policy) {
	maps.DeleteFunc(r, func(_ uint64, delays map[uint64]returnDelay) bool {
		maps.DeleteFunc(delays, func(_ uint64, delay returnDelay) bool { return hasLasted(delay.retryAt, policy.LearnerTimeout, now) })
		return len(delays) == 0
	})
}
