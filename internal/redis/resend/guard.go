package resend

import (
	"hash/maphash"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// overdueScanInterval is far below the time from the deadline of a pipeline's last round trip to its client's timeout.
const overdueScanInterval = 50 * time.Millisecond

// A Verdict is the decision on a pipeline's first write.
type Verdict int

const (
	// VerdictNew means that the pipeline may run.
	VerdictNew Verdict = iota
	// VerdictResend means that it may have run on another connection.
	VerdictResend
	// VerdictUndecided means that a connection with the same pipeline may have been given up, and its Tracker has not finished.
	VerdictUndecided
	// VerdictAbandoned means that the pipeline's own client has closed the connection, so its resend may have run already.
	VerdictAbandoned
)

// The servers of a process share one hangupMonitor, and so the IDs of their Trackers.
var (
	getHangupMonitor = sync.OnceValues(newHangupMonitor)
	latestTrackerID  atomic.Int32
)

// A Guard compares the pipelines of a server's connections. It is safe for concurrent use.
type Guard struct {
	// seed is secret, so that a client cannot choose writes with equal hashes.
	seed    maphash.Seed
	hangups *hangupMonitor

	mutex sync.Mutex
	// trackers has those that have judged a write.
	trackers map[int32]*Tracker
	// overdue has the trackers that were overdue at scannedAt.
	overdue   []*Tracker
	scannedAt time.Time
	lost      lostPipelines
}

// NewGuard returns a Guard even with an error, after which it learns of a closed connection only from its Tracker.
func NewGuard() (*Guard, error) {
	hangups, err := getHangupMonitor()
	return &Guard{seed: maphash.MakeSeed(), hangups: hangups, trackers: map[int32]*Tracker{}}, err
}

func (g *Guard) addTracker(added *Tracker) (err error) {
	added.id = latestTrackerID.Add(1)
	if g.hangups != nil && added.socket != nil {
		err = g.hangups.addSocket(added.socket, added.id)
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.trackers[added.id] = added
	return err
}

// removeTracker ends a tracker. If isLost is set, its pipeline is refused once, and for refusalPeriod on every connection.
func (g *Guard) removeTracker(now time.Time, removed *Tracker, isLost bool, refusalPeriod time.Duration) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if isLost {
		for _, start := range removed.starts {
			g.lost.addPipeline(now, start, refusalPeriod)
		}
	}
	removed.starts = nil
	delete(g.trackers, removed.id)
}

func (g *Guard) markAborted(aborted *Tracker) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	aborted.isAborted.Store(true)
	if len(aborted.starts) > 0 {
		g.overdue = append(g.overdue, aborted)
	}
}

func (g *Guard) clearStarts(from *Tracker) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	from.starts = from.starts[:0]
}

// judgeStart decides on a pipeline that arrived at arrivedAt, and records it in from unless that is undecided.
func (g *Guard) judgeStart(now, arrivedAt time.Time, from *Tracker, start *pipelineStart) Verdict {
	var hangupIDs []int32
	if g.hangups != nil {
		hangupIDs = g.hangups.listHangups()
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.scanOverdueLocked(now)
	hasSameStart := func(other *Tracker) bool { return other != nil && other != from && other.hasStartLocked(start) }
	if slices.ContainsFunc(hangupIDs, func(id int32) bool { return hasSameStart(g.trackers[id]) }) ||
		slices.ContainsFunc(g.overdue, func(other *Tracker) bool { return hasSameStart(other) && other.isOverdue(now) }) {
		return VerdictUndecided
	}
	from.addStartLocked(start)
	switch {
	case g.lost.matchResend(arrivedAt, start):
		return VerdictResend
	case slices.Contains(hangupIDs, from.id):
		return VerdictAbandoned
	default:
		return VerdictNew
	}
}

func (g *Guard) scanOverdueLocked(now time.Time) {
	if now.Sub(g.scannedAt) < overdueScanInterval {
		return
	}
	g.scannedAt = now
	g.overdue = nil
	for _, other := range g.trackers {
		if other.isOverdue(now) {
			g.overdue = append(g.overdue, other)
		}
	}
}
