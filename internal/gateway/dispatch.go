package gateway

import (
	"fmt"
	"time"

	"github.com/kiwave/kvgate/internal/gateway/readplan"
	"github.com/kiwave/kvgate/internal/jitter"
	"github.com/kiwave/kvgate/internal/wire"
)

const (
	minRetryBackoff = 4 * time.Millisecond
	maxRetryBackoff = 64 * time.Millisecond
)

// assignment is the decision to send one task to the node at nodeIndex of a view.
type assignment struct {
	taskIndex int32
	nodeIndex int32
}

// dispatchLocked sends every task that is new, has a newer route or has waited out its backoff.
func (e *execution) dispatchLocked(now time.Time) {
	if !now.Before(e.deadline) {
		e.abortLocked(fmt.Sprintf("timeout=%s passed", e.deadline.Sub(e.receivedAt).Round(time.Microsecond)))
		return
	}
	retryDue := !e.retryAt.IsZero() && !now.Before(e.retryAt)
	if retryDue {
		e.retryAt = time.Time{}
	}
	view := e.gateway.view.Load()
	e.divideLookupsLocked(view.table)
	assignments := make([]assignment, 0, max(e.pendingCount-int(e.quorum.heldCount), 0))
	resentCount := 0
	var detours detourTable
	for index := range e.tasks {
		task := &e.tasks[index]
		if !task.state.IsOnLeaderPath() {
			continue
		}
		isResend := task.route != nil
		if nodeIndex := e.routeTaskLocked(now, view, task, retryDue); nodeIndex != noNode {
			if detours != nil || view.nodes[nodeIndex].mayBeUnreachable() {
				if nodeIndex = e.selectDetourLocked(now, view, &detours, task, nodeIndex); nodeIndex == noNode {
					continue
				}
			}
			assignments = append(assignments, assignment{taskIndex: int32(index), nodeIndex: nodeIndex})
			if isResend {
				resentCount++
			}
		}
	}
	if resentCount > 0 {
		e.gateway.metrics.resends.Add(float64(resentCount))
	}
	e.sendAssignmentsLocked(now, view, assignments)
	e.parkUnsentLocked(now, view)
}

// routeTaskLocked returns the index of the node to send task to now, or noNode.
func (e *execution) routeTaskLocked(now time.Time, view *view, task *task, retryDue bool) int32 {
	route := view.table.FindRoute(task.hash)
	hasNewRoute := task.route == nil || route.Supersedes(task.route)
	if frame := task.frame; frame != nil {
		switch {
		case hasNewRoute && route.LeaderNodeID != 0 && route.LeaderNodeID != frame.node.id:
			// The former leader may be paused. Its other shards stay in the frame.
			e.abandonSendLocked(task)
		case route.LeaderNodeID != frame.node.id && now.Sub(frame.sentAt) >= readplan.FallbackTimeout:
			e.abandonSendLocked(task)
			e.lastFailure = fmt.Sprintf("storage node %s did not answer", frame.node.address)
			e.recordFailureLocked(now, task)
		default:
			task.route = route
			return noNode
		}
	} else if !hasNewRoute && !retryDue {
		return noNode
	}
	if hasNewRoute {
		task.route, task.failureCount = route, 0
	} else if e.isParkTimeOverLocked(now, task) {
		return noNode
	}
	nodeIndex := view.selectNode(route, int(task.failureCount))
	if nodeIndex == noNode {
		e.lastFailure = fmt.Sprintf("no replica of shard=%d is known", route.ShardID)
		e.recordFailureLocked(now, task)
	}
	return nodeIndex
}

// recordFailureLocked notes that task got no result from its last dispatch.
func (e *execution) recordFailureLocked(now time.Time, task *task) {
	task.failureCount++
	if task.giveUpAfter == 0 {
		task.giveUpAfter = now.Sub(e.startedAt) + e.gateway.config.MaxParkTime
	}
}

func (e *execution) isParkTimeOverLocked(now time.Time, task *task) bool {
	return task.giveUpAfter != 0 && now.Sub(e.startedAt) >= task.giveUpAfter
}

// parkUnsentLocked schedules the next attempt of the tasks that are not in flight to a leader, and
// refuses those that may not wait any longer.
func (e *execution) parkUnsentLocked(now time.Time, view *view) {
	var refusals map[uint64]*wire.Result
	needsRetry, refusedCount, lacksQuota := false, 0, false
	// A second request for the quota could succeed, and keep a write whose predecessor was refused.
	mayPark := func() bool {
		lacksQuota = lacksQuota || !e.acquireParkedQuotaLocked()
		return !lacksQuota
	}
	var verdicts outageVerdicts
	for index := range e.tasks {
		task := &e.tasks[index]
		switch {
		case !task.state.IsOnLeaderPath():
		case task.state == readplan.TaskInFlight:
			needsRetry = needsRetry || task.frame.node.id != task.route.LeaderNodeID
		case !verdicts.isLongOutage(e.gateway, now, view, task.route) && !e.isParkTimeOverLocked(now, task) && mayPark():
			needsRetry = true
		default:
			if refusals == nil {
				refusals = map[uint64]*wire.Result{}
			}
			shardID := task.route.ShardID
			if refusals[shardID] == nil {
				refusals[shardID] = wire.NewRefusal(wire.CodeUnavailable, unavailableRetryAfter, e.appendLastFailureLocked("the shard has no reachable leader"))
				refusals[shardID].Detail.OutageMs = uint64(e.gateway.outages.getAge(now, shardID).Milliseconds())
			}
			e.settleLocked(index, refusals[shardID])
			refusedCount++
		}
	}
	e.countRefusals(causeNoLeader, refusedCount)
	if !needsRetry {
		e.retryAt = time.Time{}
		e.releaseParkedQuotaLocked()
	} else if e.retryAt.IsZero() {
		e.retryAt = now.Add(jitter.Spread(computeBackoff(e.retryCount, minRetryBackoff, maxRetryBackoff)))
		e.retryCount++
	}
}

func (e *execution) acquireParkedQuotaLocked() bool {
	e.holdsParkedQuota = e.holdsParkedQuota || e.resources.reservation.TryWaitFor(&e.gateway.parked)
	return e.holdsParkedQuota
}

func (e *execution) releaseParkedQuotaLocked() {
	if e.holdsParkedQuota {
		e.resources.reservation.StopWaitingFor(&e.gateway.parked)
		e.holdsParkedQuota = false
	}
}

// computeBackoff doubles initial for each of failureCount failures, up to limit.
func computeBackoff(failureCount int, initial, limit time.Duration) time.Duration {
	return min(initial<<min(failureCount, 16), limit)
}
