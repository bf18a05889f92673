package gateway

import "time"

const (
	// minHedgeBackoff doubles with each hedge of a request. maxHedgeCount hedges then outlast an election.
	minHedgeBackoff = 250 * time.Microsecond
	maxHedgeCount   = 10
)

func (e *execution) scheduleCheckLocked(checkAt time.Time) {
	if e.quorum.checkAt.IsZero() || checkAt.Before(e.quorum.checkAt) {
		e.quorum.checkAt = checkAt
	}
}

// getCheckTimeLocked returns when checkLateReadsLocked is due, or zero. A response waits for all its
// results, so a hedge gains nothing while a write is unfinished.
func (e *execution) getCheckTimeLocked() time.Time {
	if e.quorum.heldCount > 0 || e.mayHedgeLocked() {
		return e.quorum.checkAt
	}
	return time.Time{}
}

func (e *execution) mayHedgeLocked() bool {
	return e.quorum.leaderOnlyCount == 0 && len(e.fanOuts) == 0 && e.quorum.hedgeCount < maxHedgeCount
}

// checkLateReadsLocked ends the holds that wait for a late node, and hedges the reads whose leader is late
// or unknown. A dispatch must follow.
func (e *execution) checkLateReadsLocked(now time.Time) {
	if checkAt := e.getCheckTimeLocked(); checkAt.IsZero() || now.Before(checkAt) || !now.Before(e.deadline) {
		return
	}
	g := e.gateway
	e.quorum.checkAt = time.Time{}
	// A node that answers other frames is only busy, and a hedge would add to the load.
	isLate := func(node *storageNode, sentAt time.Time, delay time.Duration) bool {
		lateAt := g.startedAt.Add(max(sentAt.Sub(g.startedAt), time.Duration(node.timing.respondedAt.Load())) + delay)
		if now.Before(lateAt) {
			e.scheduleCheckLocked(lateAt)
		}
		return !now.Before(lateAt)
	}
	for _, frame := range e.quorum.frames {
		for _, part := range frame.parts {
			if part.group.isHolder && frame.isInFlight && isLate(frame.node, frame.sentAt, frame.hedgeDelay) {
				frame.node.timing.wasLate.Store(true)
				frame.node.timing.startAvoidance(now.Sub(g.startedAt))
				e.releaseLocked(part.group)
			}
		}
	}
	if !e.mayHedgeLocked() {
		e.scheduleCheckLocked(now.Add(minHedgeDelay))
		return
	}
	if now.Sub(g.startedAt) < time.Duration(g.storageSheddingUntil.Load()) || e.resources.tenant.IsContended(now) {
		return
	}
	plan := e.newReadPlan(now)
	var lastFrame *frame
	var isLastFrameLate bool
	for _, group := range e.groupReadsLocked(plan.view, func(task *task) bool {
		if task.frame != nil && task.frame != lastFrame {
			lastFrame, isLastFrameLate = task.frame, isLate(task.frame.node, task.frame.sentAt, task.frame.node.timing.getHedgeDelay())
		}
		task.isLate = task.isLate || task.frame == nil || isLastFrameLate
		return task.isLate && !task.isPaced
	}) {
		plan.addEveryReplica(e, group, true)
	}
	if len(plan.frames) > 0 {
		e.quorum.hedgeCount++
		e.sendPlanLocked(now, &plan)
	}
}
