package admission

import (
	"math"
	"time"
)

// A relief is subtracted from the error of the control loop, which raises its target by that logarithm.

const (
	// The ratios of demand to healthyUsage between which the demand relief fades.
	fullReliefRatio, noReliefRatio = 1.2, 1.6
	// A flow is light if its share is below lightShareRatio of the heaviest. Config.TargetDelay applies in full
	// once light flows have protectedFraction of the usage.
	lightShareRatio, protectedFraction = 0.5, 0.25
	// writeStageWeight is how many stages a request with writes counts as, since it also queues on a follower.
	writeStageWeight = 2
)

// computeDemandReliefLocked raises the target to the entry threshold while the demand is about the usage
// that needed no shedding before the overload. Otherwise a server whose usual delay lies between the two
// would go on shedding after the burst.
func (c *Controller) computeDemandReliefLocked() float64 {
	var ownDemand, commonDemand float64
	c.visitFlowsLocked(func(current *flow, _ float64) { ownDemand += current.estimateDemand() })
	c.population.common.visitFlows(1, func(current *flow, _ float64) { commonDemand += current.estimateDemand() })
	excess := (max(ownDemand, commonDemand)/max(c.detector.healthyUsage, 1) - fullReliefRatio) / (noReliefRatio - fullReliefRatio)
	return c.detector.entryError * (1 - min(max(excess, 0), 1))
}

// computeBatchingReliefLocked applies Config.ActionDelay, up to the entry threshold.
func (c *Controller) computeBatchingReliefLocked(maxShare float64) float64 {
	var lightUsage float64
	c.visitFlowsLocked(func(current *flow, share float64) {
		if share < lightShareRatio*maxShare && !c.population.isDispersed {
			lightUsage += current.usage
		}
	})
	stageDelay := float64(c.config.ActionDelay) * c.stages.startCount / max(c.stages.stageCount, 1)
	relief := min(math.Log(max(stageDelay/float64(c.config.TargetDelay), 1)), c.detector.entryError)
	return relief * (1 - min(lightUsage/max(c.partitions.callCount, 1)/protectedFraction, 1))
}

// stageCounter measures the length of the admitted actions, with two decaying counts.
type stageCounter struct{ startCount, stageCount float64 }

func (s *stageCounter) recordRequest(ticket *Ticket) {
	if !ticket.InProgress {
		s.startCount++
	}
	if ticket.HasWrites {
		s.stageCount += writeStageWeight
	} else {
		s.stageCount++
	}
}

func (s *stageCounter) decayCounts(elapsed time.Duration) {
	factor := math.Exp(-float64(elapsed) / float64(estimateLifetime))
	s.startCount, s.stageCount = s.startCount*factor, s.stageCount*factor
}
