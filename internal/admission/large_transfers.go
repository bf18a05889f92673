package admission

import "time"

// responseBytesPerCall bytes of a response cost as much as a call. Copying them is cheaper than replicating them.
const responseBytesPerCall = 16 * bytesPerCall

// RecordResponse charges the flow of a request that RecordWork has counted for a response of work.Bytes,
// as far as that costs more than its calls. It takes no lock otherwise.
func (c *Controller) RecordResponse(now time.Time, info *RequestInfo, work Work) {
	cost := work.Bytes/responseBytesPerCall - work.Calls
	if cost <= 0 {
		return
	}
	offeredCount := info.estimateOfferedCount(work.Level)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.closeDueWindowLocked(now)
	c.demand.window.cost += float64(cost)
	c.demand.window.offeredCost += float64(cost) * offeredCount
	if c.starts.record(info) {
		c.demand.window.offeredLocalCost += float64(cost) * offeredCount
	}
	c.flows.record(info, float64(cost), 0, offeredCount*c.windowWeight)
}

// GetSmallRequestDelay returns the recent wait for the CPU, which tends to 0 while no small request is served.
// Callers report the other delays only for small requests, because a large one's own transfer is no queue.
func (c *Controller) GetSmallRequestDelay(now time.Time) time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.closeDueWindowLocked(now)
	return min(c.delays[Queue].getRecentDelay(), max(c.delays[Reads].getRecentDelay(), c.delays[Writes].getRecentDelay(), c.delays[Downstream].getRecentDelay()))
}
