package resp

import (
	"fmt"
	"time"

	"github.com/kiwave/kvgate/internal/quota"
	"github.com/kiwave/kvgate/internal/wire"
)

const (
	// A command may wait for maxWaitPercent of Options.Timeout behind those of other callers.
	maxWaitPercent = 75
	// maxSampledBytes bounds the input that a session receives ahead to learn its arrival times. A sender
	// that gets this far ahead is limited by flow control alone, as in a bulk load.
	maxSampledBytes = 16 << 20
	// minSampleCount arrivals tell a stream of callers from a pipeline that a few other commands follow.
	minSampleCount = 8
)

// A backlogMonitor tells why a connection has unexecuted input. One long pipeline must complete however long it takes.
// Independent callers that share the connection keep arriving whatever the wait, so their commands must be refused.
// The zero value has seen no input. See journal/redis-ordering.md.
type backlogMonitor struct {
	// sampleCount counts the samples that found new input.
	sampleCount int
	// latestArrivalAt is the earliest time at which the input of the latest of them can have arrived.
	latestArrivalAt time.Time
	isBulkLoad      bool
}

// An inputSample describes the input that one call of input.readAhead has received.
type inputSample struct {
	// arrivedAt is zero if there was none.
	arrivedAt time.Time
	// isTruncated is set if more remains in the socket.
	isTruncated bool
}

func (m *backlogMonitor) addSample(sample inputSample) {
	if !sample.arrivedAt.IsZero() {
		m.sampleCount++
		m.latestArrivalAt = sample.arrivedAt
	}
	m.isBulkLoad = m.isBulkLoad || sample.isTruncated
}

// isOverdue reports whether commands that arrived at queuedAt must be refused at now.
func (m *backlogMonitor) isOverdue(now, queuedAt time.Time, maxWait time.Duration) bool {
	return !m.isBulkLoad && now.Sub(queuedAt) > maxWait && m.sampleCount >= minSampleCount && m.latestArrivalAt.Sub(queuedAt) > maxWait/2
}

// findRefusal returns the refusal of commands that arrived at queuedAt, or nil if they may still run. timeout is Options.Timeout.
func (m *backlogMonitor) findRefusal(now, queuedAt time.Time, timeout time.Duration) *wire.Result {
	maxWait := timeout / 100 * maxWaitPercent
	if !m.isOverdue(now, queuedAt, maxWait) {
		return nil
	}
	return wire.NewRefusal(wire.CodeOverloaded, quota.RetryAfter,
		fmt.Sprintf("the commands of this connection have waited for more than %s, because they arrive faster than they can run in order", maxWait))
}
