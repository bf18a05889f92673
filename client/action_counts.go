package client

import (
	"sync"

	"github.com/kiwave/kvgate/internal/wire"
)

// maxCountedTenants bounds the memory of a sidecar, whose callers choose the tenant names.
const maxCountedTenants = 1024

type actionCount struct{ startedCount, refusedCount uint32 }

// actionCounter holds each tenant's actions until its next request reports them.
type actionCounter struct {
	mutex    sync.Mutex
	byTenant map[string]actionCount
}

func (c *actionCounter) addCount(tenant string, added actionCount) {
	if added.startedCount == 0 {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.byTenant == nil || len(c.byTenant) > maxCountedTenants {
		c.byTenant = map[string]actionCount{}
	}
	count := c.byTenant[tenant]
	c.byTenant[tenant] = actionCount{count.startedCount + added.startedCount, count.refusedCount + added.refusedCount}
}

func (c *actionCounter) moveCountTo(request *wire.Request) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	count := c.byTenant[request.Tenant]
	request.StartedActionCount, request.RefusedActionCount = count.startedCount, count.refusedCount
	delete(c.byTenant, request.Tenant)
}

// CountRefusedAction reports an action that one of kvgate's own protocol adapters has refused without a call.
func (c *Client) CountRefusedAction() {
	c.core.actionCounter.addCount(c.core.config.Tenant, actionCount{1, 1})
}

// countActionLocked counts an action by its first finished operation. Outside an action, each single call,
// batch and call of an adapter is one.
func (e *execution) countActionLocked(finished *operationState) {
	isFirst, count := !e.hasFinishedOperation, uint32(max(e.adapterCallerCount, 1))
	e.hasFinishedOperation = true
	if e.action != nil {
		if !isFirst || e.action.isCounted.Swap(true) {
			return
		}
	} else if e.decision.InProgress || !isFirst && finished.call == nil {
		return
	}
	e.actionCount.startedCount += count
	if finished.result.GetCode().IsRefusal() {
		e.actionCount.refusedCount += count
	}
}
