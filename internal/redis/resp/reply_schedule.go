package resp

import (
	"math"
	"math/bits"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kiwave/kvgate/internal/admission"
	"github.com/kiwave/kvgate/internal/monotonic"
)

// journal/bugs/pooled-redis-actions-break.md has the tuning.
const (
	// maxReleaseInterval is a power of two, so that the shorter intervals share their instants with it.
	maxReleaseInterval time.Duration = 1 << 26
	// maxProtectedRank is the part of an interval in which input probably continues an admitted action.
	maxProtectedRank = 1.0 / 8
	// protectionRatio bounds the protected rank, relative to the fraction that the levels have admitted in about the last second.
	protectionRatio = 2.0
	// inputsPerReply bounds the protected input after a release. It exceeds 1, because new actions arrive among the later steps.
	inputsPerReply = 1.25
)

// A replySchedule releases the last replies of pipelines at common instants while the sidecar sheds. Replies that left one
// by one would be so dense that a new action follows one as closely as a later step does. It is safe for concurrent use.
type replySchedule struct {
	history replyHistory
	// activeUntil is from monotonic.ConvertToNanos. After it, replies leave at once.
	activeUntil atomic.Int64

	mutex sync.Mutex
	// meanFraction is a moving average of the admitted fraction, as of judgedAt.
	meanFraction float64
	judgedAt     time.Time
	// latestDueAt is the scheduled time of the latest release, from monotonic.ConvertToNanos.
	latestDueAt int64
	// unclaimedCount is the number of that release's replies, less the inputs that have been admitted since.
	unclaimedCount float64
}

// recordFraction notes that the current level admits admittedFraction of the new actions, which is below 1. It returns the rank
// below which input is admitted anyway. That yields to a lasting level but not to the control loop's peaks, and adds no concurrency.
func (s *replySchedule) recordFraction(now time.Time, admittedFraction float64) (protectedRank float64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if elapsed := now.Sub(s.judgedAt); elapsed >= admission.ReportLifetime {
		s.meanFraction = 1
	} else if elapsed > 0 {
		s.meanFraction += (admittedFraction - s.meanFraction) * -math.Expm1(-elapsed.Seconds())
	}
	s.judgedAt = now
	s.activeUntil.Store(monotonic.ConvertToNanos(now.Add(admission.ReportLifetime)))
	if s.unclaimedCount <= 0 {
		return 0
	}
	return min(protectionRatio*s.meanFraction, maxProtectedRank)
}

// claimReply counts an admitted input.
func (s *replySchedule) claimReply() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.unclaimedCount--
}

// waitForRelease delays a reply by at most replyWait, which is how long its pipeline has taken. It returns the current time.
func (s *replySchedule) waitForRelease(replyWait time.Duration) time.Time {
	now := time.Now()
	nanos := monotonic.ConvertToNanos(now)
	if nanos >= s.activeUntil.Load() || replyWait <= 0 {
		return now
	}
	interval := int64(1) << (bits.Len64(uint64(min(replyWait, maxReleaseInterval))) - 1)
	dueAt := (nanos/interval + 1) * interval
	time.Sleep(time.Duration(dueAt - nanos))
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if now = time.Now(); dueAt > s.latestDueAt {
		s.latestDueAt, s.unclaimedCount = dueAt, 0
		s.history.recordReply(now)
	}
	s.unclaimedCount += inputsPerReply
	return now
}
