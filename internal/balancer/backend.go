package balancer

import "time"

const (
	// reportLifetime is the age at which a load report has faded completely.
	reportLifetime = time.Second
	// penaltyLifetime is the time in which a full penalty decays to zero.
	penaltyLifetime = 2 * time.Second
	// failureLifetime is how long a backend counts as down after a connection failure.
	failureLifetime = time.Second
	// stallLifetime is how long an unanswered probe counts as evidence unless it is repeated.
	stallLifetime = 3 * time.Second
)

// Load is a gateway's report about itself, covering all of its clients.
type Load struct {
	OutstandingCalls int
	QueueDelay       time.Duration
	// UnavailableRatio is the recent fraction of calls that it refused as unavailable.
	UnavailableRatio float64
	// ConcurrencyExcess is its recent concurrency over the fleet's mean, minus 1.
	ConcurrencyExcess float64
}

// Backend is one client's view of one gateway.
type Backend struct {
	address    string
	isListed   bool
	isFallback bool
	inSubset   bool
	isLocal    bool

	// oldest and newest are the ends of the list of unanswered frames, in send order.
	oldest, newest   *Frame
	outstandingCalls int

	report           Load
	reportedAt       time.Time
	callsSinceReport int

	// penalty is the level, from 0 to 1, at penalizedAt.
	penalty     float64
	penalizedAt time.Time
	failedAt    time.Time

	probedAt time.Time
	// unansweredProbeAt is the time of the first probe since the last answer of any kind, or zero.
	unansweredProbeAt time.Time
	// verifiedAt is when a frame was last sent although there was no report.
	verifiedAt time.Time
}

// Frame tracks one unanswered frame. The caller owns the memory, which must not move or be reused
// between Balancer.Begin and the call that ends the frame.
type Frame struct {
	backend      *Backend
	older, newer *Frame
	sentAt       time.Time
	callCount    int
}

// Address returns the gateway's address.
func (b *Backend) Address() string { return b.address }

func (b *Backend) addFrame(frame *Frame) {
	frame.older = b.newest
	if b.newest != nil {
		b.newest.newer = frame
	} else {
		b.oldest = frame
	}
	b.newest = frame
	b.outstandingCalls += frame.callCount
	b.callsSinceReport += frame.callCount
}

func (b *Backend) removeFrame(frame *Frame) {
	if frame.older != nil {
		frame.older.newer = frame.newer
	} else {
		b.oldest = frame.newer
	}
	if frame.newer != nil {
		frame.newer.older = frame.older
	} else {
		b.newest = frame.older
	}
	frame.older, frame.newer = nil, nil
	b.outstandingCalls -= frame.callCount
}

func (b *Backend) computePenalty(now time.Time) float64 {
	if b.penalty == 0 {
		return 0
	}
	return b.penalty * computeFade(now, b.penalizedAt, penaltyLifetime)
}

func (b *Backend) addPenalty(now time.Time, amount float64) {
	b.penalty, b.penalizedAt = min(b.computePenalty(now)+amount, 1), now
}

func (b *Backend) hasReport(now time.Time) bool { return isWithin(now, b.reportedAt, reportLifetime) }

func (b *Backend) isProbing(now time.Time) bool {
	return !b.unansweredProbeAt.IsZero() && isWithin(now, b.probedAt, probeInterval)
}

func (b *Backend) hasFailed(now time.Time) bool {
	return isWithin(now, b.failedAt, failureLifetime)
}

// computeFade returns a weight that falls linearly from 1 at start to 0 after lifetime.
func computeFade(now, start time.Time, lifetime time.Duration) float64 {
	if !isWithin(now, start, lifetime) {
		return 0
	}
	return min(1-float64(now.Sub(start))/float64(lifetime), 1)
}

// isWithin reports whether start is set and less than lifetime ago.
func isWithin(now, start time.Time, lifetime time.Duration) bool {
	return !start.IsZero() && now.Sub(start) < lifetime
}
