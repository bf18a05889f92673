package resp

import (
	"maps"
	"time"
)

const (
	// lostPipelineLifetime exceeds the time that a library takes for all its attempts.
	lostPipelineLifetime = time.Minute
	// maxLostPipelines bounds the table to about 8 MiB.
	maxLostPipelines = 1 << 16
)

// lostPipelines has the pipelines that may have applied writes and whose clients have closed the connection without
// reading all replies. The key is the hash of the client's host and the pipeline's first write. The zero value is empty.
type lostPipelines struct {
	byHash  map[uint64]lostPipeline
	sweptAt time.Time
}

type lostPipeline struct {
	// expectedCount is the number of resends that have not arrived.
	expectedCount int
	// refusesAllUntil keeps another caller's identical write from being taken for the resend, which would then run.
	refusesAllUntil time.Time
	expiresAt       time.Time
}

// addPipeline makes matchResend true for the next pipeline with hash, and for all that arrive within refusalPeriod.
func (l *lostPipelines) addPipeline(now time.Time, hash uint64, refusalPeriod time.Duration) {
	if l.byHash == nil {
		l.byHash = map[uint64]lostPipeline{}
	}
	l.deleteExpired(now)
	lost, found := l.byHash[hash]
	if !found && len(l.byHash) >= maxLostPipelines {
		return
	}
	if now.After(lost.expiresAt) {
		lost = lostPipeline{}
	}
	lost.expectedCount++
	lost.expiresAt = now.Add(max(lostPipelineLifetime, refusalPeriod))
	if until := now.Add(refusalPeriod); refusalPeriod > 0 && until.After(lost.refusesAllUntil) {
		lost.refusesAllUntil = until
	}
	l.byHash[hash] = lost
}

// matchResend reports whether a pipeline with hash may be the resend of a lost one, and counts it as that.
func (l *lostPipelines) matchResend(arrivedAt time.Time, hash uint64) bool {
	l.deleteExpired(arrivedAt)
	lost, found := l.byHash[hash]
	if !found || arrivedAt.After(lost.expiresAt) || lost.expectedCount == 0 && arrivedAt.After(lost.refusesAllUntil) {
		return false
	}
	lost.expectedCount = max(lost.expectedCount-1, 0)
	l.byHash[hash] = lost
	return true
}

func (l *lostPipelines) deleteExpired(now time.Time) {
	if len(l.byHash) > 0 && now.Sub(l.sweptAt) >= lostPipelineLifetime {
		l.sweptAt = now
		maps.DeleteFunc(l.byHash, func(_ uint64, lost lostPipeline) bool { return now.After(lost.expiresAt) })
	}
}
