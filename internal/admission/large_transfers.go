package admission

import "time"

// responseBytesPerCall bytes of a response cost as much as a call. Copying them is cheaper than replicating them.
const responseBytesPerCall = 16 * bytesPerCall

// RecordResponse charges the flow of a request that RecordWork has counted for a response of work.Bytes,
// as far as that costs more than its calls. It takes no lock otherwise.
func (c *Controller) RecordResponse(now time.Time, ticket *Ticket, work Work) {
	cost := work.Bytes/responseBytesPerCall - work.Calls
	if cost <= 0 {
		return
	}
	offeredCount := ticket.estimateOfferedCount(work.Level)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.closeDueWindowLocked(now)
	c.demand.addCost(ticket, float64(cost), offeredCount, 0)
}

// GetSmallRequestDelay returns the recent wait for the CPU, which tends to 0 while no small request is served.
// Callers report the other delays only for small requests, because a large one's own transfer is no queue.
func (c *Controller) GetSmallRequestDelay(now time.Time) time.Duration {
	return min(c.GetDelay(now, Queue), max(c.GetDelay(now, Reads), c.GetDelay(now, Writes), c.GetDelay(now, Downstream)))
}
