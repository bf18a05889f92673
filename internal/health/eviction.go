package health

import (
	"time"

	"github.com/kiwave/kvgate/internal/wire"
)

// Condition says why a node should not lead. A higher value is more severe.
type Condition = wire.NodeCondition

// The conditions, which wire.NodeCondition describes.
const (
	Healthy     = wire.NodeCondition_NODE_CONDITION_HEALTHY
	Probation   = wire.NodeCondition_NODE_CONDITION_PROBATION
	SlowDisk    = wire.NodeCondition_NODE_CONDITION_SLOW_DISK
	Slow        = wire.NodeCondition_NODE_CONDITION_SLOW
	Unreachable = wire.NodeCondition_NODE_CONDITION_UNREACHABLE
)

// An evicted node must work well for minProbation before it leads again. That doubles, up to
// maxProbation, with each eviction that follows the last one within maxProbation.
const (
	minProbation = 10 * time.Second
	maxProbation = 320 * time.Second
)

// eviction is the state machine of one node: Healthy, a fault, Probation, and Healthy again.
type eviction struct {
	condition Condition
	// faultTime is the total duration of the faults that followed each other within the probation.
	faultTime time.Duration
	// probation is that of the most recent eviction, and endedAt the end of that eviction.
	probation, endedAt time.Duration
	// doubtedAt is the last time at which the node was not known to work well.
	doubtedAt time.Duration
}

// observation is what one tick shows about a node. Without evidence, neither field is set.
type observation struct {
	fault  Condition
	isWell bool
}

// updateCondition takes one tick of length interval. The node is evicted once its faults total minFaultTime.
func (e *eviction) updateCondition(now, interval, minFaultTime time.Duration, observed observation) {
	isEvicted := e.condition != Healthy
	if observed.fault != Healthy || isEvicted && !observed.isWell {
		e.doubtedAt = now
	}
	switch wellTime := now - e.doubtedAt; {
	case observed.fault != Healthy:
		if e.faultTime += interval; e.faultTime < minFaultTime {
			return
		}
		if !isEvicted {
			e.extendProbation(now)
		}
		e.condition = observed.fault
	case !isEvicted:
		if wellTime >= minProbation {
			e.faultTime = 0
		}
	case wellTime >= e.probation:
		e.condition, e.faultTime, e.endedAt = Healthy, 0, now
	case wellTime >= signalWindow:
		e.condition = Probation
	}
}

func (e *eviction) extendProbation(now time.Duration) {
	if now-e.endedAt >= maxProbation {
		e.probation = 0
	}
	e.probation = min(max(2*e.probation, minProbation), maxProbation)
}
