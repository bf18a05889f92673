package resend

import (
	"bytes"
	"slices"
	"time"
)

const (
	// lostPipelineLifetime exceeds the time that a library takes for all its attempts.
	lostPipelineLifetime = time.Minute
	// maxLostPipelines bounds the table to about 16 MiB.
	maxLostPipelines = 1 << 15
	// maxComparedBytes tell apart the pipelines that merely share their first write.
	maxComparedBytes = 256
)

// A pipelineStart identifies a pipeline by the part that has arrived when its first write is due.
type pipelineStart struct {
	// hash covers the client's host and the first write.
	hash uint64
	// following has the input after that write.
	following      [maxComparedBytes]byte
	followingBytes int
}

func newPipelineStart(hash uint64, following []byte) pipelineStart {
	start := pipelineStart{hash: hash}
	start.followingBytes = copy(start.following[:], following)
	return start
}

// matches compares the input that both have, because a pipeline can arrive in parts of any size.
func (s *pipelineStart) matches(other *pipelineStart) bool {
	size := min(s.followingBytes, other.followingBytes)
	return s.hash == other.hash && bytes.Equal(s.following[:size], other.following[:size])
}

// lostPipelines has the pipelines that may have applied writes and whose clients have closed the connection without
// reading all replies. The zero value is empty.
type lostPipelines struct {
	byHash  map[uint64][]*lostPipeline
	count   int
	sweptAt time.Time
}

type lostPipeline struct {
	start pipelineStart
	// isResent is set once a pipeline has matched.
	isResent bool
	// refusesAllUntil keeps another caller's identical pipeline from being taken for the resend, which would then run.
	refusesAllUntil time.Time
	expiresAt       time.Time
}

// addPipeline makes matchResend true for the next pipeline that matches start, and for all that arrive within refusalPeriod.
func (l *lostPipelines) addPipeline(now time.Time, start pipelineStart, refusalPeriod time.Duration) {
	if l.byHash == nil {
		l.byHash = map[uint64][]*lostPipeline{}
	}
	l.deleteExpired(now)
	if l.count == maxLostPipelines {
		return
	}
	lost := &lostPipeline{start: start, expiresAt: now.Add(max(lostPipelineLifetime, refusalPeriod))}
	if refusalPeriod > 0 {
		lost.refusesAllUntil = now.Add(refusalPeriod)
	}
	l.byHash[start.hash] = append(l.byHash[start.hash], lost)
	l.count++
}

// matchResend reports whether a pipeline may be the resend of a lost one, and counts it as that.
func (l *lostPipelines) matchResend(arrivedAt time.Time, start *pipelineStart) (isResend bool) {
	l.deleteExpired(arrivedAt)
	for _, lost := range l.byHash[start.hash] {
		switch {
		case arrivedAt.After(lost.expiresAt) || !lost.start.matches(start):
		case !lost.isResent:
			lost.isResent = true
			return true
		case arrivedAt.Before(lost.refusesAllUntil):
			isResend = true
		}
	}
	return isResend
}

func (l *lostPipelines) deleteExpired(now time.Time) {
	if l.count == 0 || now.Sub(l.sweptAt) < lostPipelineLifetime {
		return
	}
	l.sweptAt, l.count = now, 0
	for hash, pipelines := range l.byHash {
		pipelines = slices.DeleteFunc(pipelines, func(lost *lostPipeline) bool { return now.After(lost.expiresAt) })
		l.byHash[hash] = pipelines
		l.count += len(pipelines)
		if len(pipelines) == 0 {
			delete(l.byHash, hash)
		}
	}
}
