package fleetmodel

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/kiwave/kvgate/internal/admission"
	"github.com/kiwave/kvgate/internal/balancer"
)

const (
	stageCount     = 12
	meanStageCalls = 25
	// A stage waits readDelay plus an exponential time with that mean, and syncDelay more if it writes.
	readDelay        = 200 * time.Microsecond
	syncDelay        = time.Millisecond
	writeStagePeriod = 4

	// These are the SDK's limits.
	maxAttempts         = 3
	maxAttemptsInFlight = 5
)

// action is one user action. Its current stage corresponds to an execution of the SDK.
type action struct {
	client      *client
	id          uint64
	sampleIndex int
	deadline    time.Duration
	stageSource rand.PCG
	isDone      bool
	// level is the highest that was applied to the first stage.
	level float32

	stageIndex     int
	stageStart     time.Duration
	callCount      int
	storageDelay   time.Duration
	inFlight       []*frame
	previous       *balancer.Backend
	retryCount     int
	nextHedgeAge   time.Duration
	nextSendAt     time.Duration
	isRetryPending bool
}

func startAction(c *client, id uint64) {
	m := c.model
	a := &action{client: c, id: id, deadline: m.now + actionTimeout, sampleIndex: m.recording.recordArrival(m.now)}
	a.stageSource.Seed(id, 0)
	m.unexpired = append(m.unexpired, a)
	a.startStage()
}

func (a *action) drawExponential() float64 {
	return -math.Log((float64(a.stageSource.Uint64()>>11) + 1) / (1 << 53))
}

func (a *action) startStage() {
	m := a.client.model
	a.callCount = 1 + int((meanStageCalls-0.5)*a.drawExponential())
	a.storageDelay = m.extraStorageDelay + time.Duration(float64(readDelay)*(1+a.drawExponential()))
	if (a.stageIndex+1)%writeStagePeriod == 0 {
		a.storageDelay += syncDelay
	}
	a.stageStart, a.previous, a.retryCount, a.nextHedgeAge = m.now, nil, 0, 0
	if a.refuseIfShed() {
		return
	}
	a.client.retryBudget.Deposit(m.getTime(), a.callCount)
	a.client.hedgeBudget.Deposit(m.getTime(), a.callCount)
	m.recording.stageCount++
	a.client.sendStage(a, false)
}

func (a *action) newTicket() admission.Ticket {
	v := &a.client.model.variant
	ticket := admission.Ticket{ActionID: a.id, InProgress: a.stageIndex > 0 && !v.noInProgress}
	if v.noActionHash {
		ticket.ActionID += uint64(a.stageIndex)
	}
	return ticket
}

// refuseIfShed sends nothing more for an action that gateways agree to shed, and reports whether they do.
func (a *action) refuseIfShed() bool {
	ticket := a.newTicket()
	isShed := a.client.advice.Lookup(a.client.model.getTime(), &ticket).Refuses(a.client.model.getTime(), &ticket)
	if isShed && len(a.inFlight) == 0 {
		a.finishAction(false)
	}
	return isShed
}

func (a *action) scheduleSend(delay time.Duration, isRetry bool) {
	m := a.client.model
	a.nextSendAt, a.isRetryPending = m.now+delay, isRetry
	m.scheduleEvent(a.nextSendAt, a)
}

// handleEvent is the timer of a retry or a hedge. A timer that was superseded does nothing.
func (a *action) handleEvent(m *model) {
	if a.isDone || m.now != a.nextSendAt {
		return
	}
	a.nextSendAt = 0
	if a.isRetryPending && a.refuseIfShed() {
		return
	}
	if a.isRetryPending || len(a.inFlight) < maxAttemptsInFlight {
		a.client.sendStage(a, !a.isRetryPending)
	}
}

func (a *action) handleAnswer(answered *frame) {
	isLatest := a.inFlight[len(a.inFlight)-1] == answered
	a.inFlight = slices.DeleteFunc(a.inFlight, func(f *frame) bool { return f == answered })
	switch {
	case answered.isRefused:
		if isLatest && (a.nextSendAt == 0 || !a.isRetryPending) {
			a.retryStage(answered)
		}
	case a.stageIndex+1 == stageCount:
		a.finishAction(true)
	default:
		a.abandonFrames()
		a.stageIndex++
		a.startStage()
	}
}

// retryStage asks one other gateway at once if the action was shed. A pool knows only the hint.
func (a *action) retryStage(refused *frame) {
	m := a.client.model
	a.nextSendAt = 0
	hint, remaining, attemptLimit := refused.retryAfter, a.deadline-m.now, maxAttempts
	if refused.isShed() && a.client.balancer != nil {
		if hint, attemptLimit = 0, 2; a.refuseIfShed() {
			return
		}
	}
	if !m.variant.noRetries && hint < remaining && a.retryCount+1 < attemptLimit &&
		(m.variant.noRetryBudget || a.client.retryBudget.Withdraw(m.getTime(), a.callCount)) {
		a.retryCount++
		a.scheduleSend(min(hint+time.Duration(m.random.Int64N(int64(hint/2+1))), (hint+remaining)/2), true)
	} else if len(a.inFlight) == 0 {
		a.finishAction(false)
	}
}

func (a *action) abandonFrames() {
	for _, f := range a.inFlight {
		a.client.abandonFrame(f)
	}
	a.inFlight, a.nextSendAt = a.inFlight[:0], 0
}

func (a *action) finishAction(isSuccess bool) {
	a.isDone = true
	a.abandonFrames()
	if m := a.client.model; isSuccess {
		m.recording.recordSuccess(a.sampleIndex, m.now)
	}
}
