package admission

import "time"

const (
	// maxUtilization bounds the estimate of a demand that is mostly refused, and so hardly measured.
	maxUtilization = 10
	// A gateway that is short of CPU also reads its responses late, so Link is a few times its own delay. Beside a
	// storage node that is short of CPU, Link is about a hundred times that.
	maxOwnLinkRatio = 10
)

// GetUtilization returns how near the server is to shedding by its own delays and its compactions, from 0 to 1. While it sheds
// for those, the result is the demand over the capacity, and at least 1. Link does not count, because it is mostly a queue at the
// next server, which more gateways would not shorten. The call does not affect the loop.
func (c *Controller) GetUtilization(now time.Time) float64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if now.Sub(c.windowStart) >= ReportLifetime {
		return 0
	}
	// A distant disk or network has a long delay without any load.
	getAddedDelay := func(resource Resource) float64 {
		return max(c.delays[resource].recent.get()-c.delays[resource].usual.get(), 0)
	}
	utilization, ownDelay := c.debtRatio, 0.0
	for _, resource := range [...]Resource{Queue, Reads, Writes} {
		ownDelay = max(ownDelay, getAddedDelay(resource))
		if headroom := c.computeTargetsLocked(resource).limit - c.delays[resource].usual.get(); headroom > 0 {
			utilization = max(utilization, getAddedDelay(resource)/headroom)
		}
	}
	if c.report.Load() != nil && getAddedDelay(Link) <= maxOwnLinkRatio*ownDelay {
		return min(max(c.demand.getDemand()/c.peakCapacity, 1), maxUtilization)
	}
	return min(utilization, 1)
}
