package health

import "time"

// TakeoverDelay is how long the followers of a leader that gateways cannot use wait for it to transfer
// the leadership. Its messages may be late or lost, so they then elect one of themselves.
const TakeoverDelay = minFaultDuration / 2

// ComputeVoteTimeout returns how long a voter may need to make its vote durable. That takes up to two fsyncs, whose
// durations vary.
func ComputeVoteTimeout(voter Status) time.Duration {
	return outlierFactor * voter.SyncTime
}

// IsEvicted reports whether a voter must give up a shard in which the worst condition of the other live
// voters is worstOther. Only the single worst voter does, so that one node never gets the load of three.
func IsEvicted(voter, worstOther Condition) bool {
	// A lossy node alternates between Slow and Unreachable, so those two rank equally.
	return min(voter, Slow) > min(worstOther, Slow)
}

// IsUnusable reports whether any leader is better for the gateways than a node in condition.
func IsUnusable(condition Condition) bool {
	return condition >= Slow
}

func (s Status) hasCapacity() bool {
	return s.Space < SpaceFull && !s.HasWritePressure && !s.IsOverloaded
}

// ShouldTransfer reports whether a leader should give a shard to the live voter successor. worstOther is
// as in IsEvicted, and hasMoreSpace is from the leader's Assessment of successor.
func ShouldTransfer(leader, successor Status, worstOther Condition, hasMoreSpace bool) bool {
	if IsEvicted(leader.Condition, worstOther) && (successor.hasCapacity() || IsUnusable(leader.Condition)) {
		return true
	}
	return hasMoreSpace && !IsUnusable(successor.Condition)
}
