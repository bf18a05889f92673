package httpapi

import (
	"cmp"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/kiwave/kvgate/internal/monotonic"
	"github.com/kiwave/kvgate/internal/quota"
)

// A pool gives a caller the connection that it has just returned, so the steps of an action mostly follow each other promptly on
// one connection, whereas a new action arrives at any time. A request that names no action is therefore in progress if it
// promptly follows a served one. journal/http-actions.md has the measurements.

const (
	// maxStepCount is the most immediate requests in a row that count as steps. A longer series is a closed loop.
	maxStepCount = 64
	// promptShare is the part of a tenant's idle time that counts as prompt. At most about that share of the actions that follow a
	// finished one is mistaken for its steps, so shedding stays in control however dense the requests are.
	promptShare = 2.0 / 3
	// A request is immediate within the threshold over immediateDivisor. It is then a step whatever its partition, because
	// the actions of a pool swap connections.
	immediateDivisor = 4
	// maxCountedGap keeps the spare connections of a pool from dominating the idle time.
	maxCountedGap = 100 * time.Millisecond
	// gapSampleCount is about how many long gaps the threshold takes to follow a change.
	gapSampleCount = 16
)

// A callPattern describes one tenant's requests that name no action. Concurrent updates may lose a sample.
type callPattern struct {
	// thresholdNanos is the gap below which a request is prompt. It settles where the parts of the gaps below it are
	// promptShare of their sum.
	thresholdNanos atomic.Int64
	// refusedAtNanos is from monotonic.ConvertToNanos.
	refusedAtNanos atomic.Int64
}

// recordGap takes the time from a response to the next request on its connection.
func (p *callPattern) recordGap(gap time.Duration) (isPrompt, isImmediate bool) {
	threshold := time.Duration(p.thresholdNanos.Load())
	excess := time.Duration(promptShare*float64(min(gap, maxCountedGap))) - min(gap, threshold)
	p.thresholdNanos.Store(int64(threshold + excess/gapSampleCount))
	return gap < threshold, gap < threshold/immediateDivisor
}

// inferredAction is what a connection remembers of its latest request.
type inferredAction struct {
	// id is 0 unless that request named no action and was served.
	id       uint64
	priority int32
	// partition is the dominant one, or 0.
	partition uint64
	// stepCount counts the immediate requests in a row, the refused ones too.
	stepCount int
}

// inferAction precedes the admission of a request. It marks a later step of an unnamed action as in progress.
func (e *exchange) inferAction() {
	c, call := e.connection, &e.call
	if e.hasActionID || call.ActionInProgress {
		return
	}
	pattern, isKnown := e.server.patterns.Load(e.tenant)
	if !isKnown {
		pattern, _ = e.server.patterns.LoadOrStore(e.tenant, &callPattern{})
	}
	e.pattern = pattern.(*callPattern)
	if c.latestTenant != e.tenant {
		c.action = inferredAction{}
		return
	}
	isPrompt, isImmediate := e.pattern.recordGap(c.getReceivedAt().Sub(c.writtenAt))
	if c.action.stepCount++; !isImmediate {
		c.action.stepCount = 0
	}
	if isPrompt && c.action.id != 0 && c.action.priority == call.Priority && c.action.stepCount <= maxStepCount {
		call.ActionId = c.action.id
		call.ActionInProgress = true
	}
}

// confirmStep follows the decoding of the request. One that is not immediate and has another partition starts a new action.
func (e *exchange) confirmStep() {
	if e.pattern == nil {
		return
	}
	action, call, partition := &e.connection.action, &e.call, e.call.FindDominantPartition()
	if call.ActionInProgress && action.stepCount == 0 && partition != action.partition && partition != 0 && action.partition != 0 {
		call.ActionId = 0
		call.ActionInProgress = false
	}
	action.partition = partition
	call.ActionPartition = partition
}

// recordStep follows the response.
func (e *exchange) recordStep() {
	action := &e.connection.action
	action.id = 0
	switch {
	case e.pattern == nil:
	case e.isRefused:
		e.pattern.refusedAtNanos.Store(monotonic.ConvertToNanos(e.connection.writtenAt))
	default:
		action.id = cmp.Or(e.call.ActionId, rand.Uint64()|1)
		action.priority = e.call.Priority
	}
}

// mayNeedConnection reports whether the next step of the request's action could be refused on another connection.
func (e *exchange) mayNeedConnection() bool {
	return e.pattern != nil && !e.isRefused &&
		monotonic.ConvertToNanos(e.startedAt)-e.pattern.refusedAtNanos.Load() < int64(quota.MaxAcceptedWait)
}
