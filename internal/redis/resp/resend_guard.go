package resp

import (
	"hash/maphash"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/kiwave/kvgate/internal/monotonic"
)

const (
	// maxPipelineStarts bounds the inputs of a connection that may each have started its current pipeline.
	maxPipelineStarts = 16
	// overdueScanInterval is far below the time from the deadline of a pipeline's last round trip to its client's timeout.
	overdueScanInterval = 50 * time.Millisecond
)

// A resendGuard recognizes a pipeline that a client sends again after it has given up on the replies. A client closes
// the first connection before that, so the guard needs no session to have run in time. It is safe for concurrent use.
// See journal/bugs/long-pipeline-outlasts-client-timeout.md.
type resendGuard struct {
	// seed is secret, so that a client cannot choose writes with equal hashes.
	seed maphash.Seed

	mutex   sync.Mutex
	senders map[int32]*sender
	// overdue has the senders that were overdue at scannedAt.
	overdue   []*sender
	scannedAt time.Time
	lost      lostPipelines
}

// A sender is the part of a connection of a client that resends which other sessions can see.
type sender struct {
	id       int32
	hostHash uint64
	// socket is nil unless the connection has one.
	socket syscall.RawConn
	// dueAt, from monotonic.ConvertToNanos, is when the current pipeline's last round trip must end, or 0.
	dueAt atomic.Int64
	// isBusy is set from the arrival of an input until the last replies of its pipeline.
	isBusy atomic.Bool
	// isUnconfirmed is set from the last replies to a pipeline with writes until the socket is found idle after dueAt.
	isUnconfirmed atomic.Bool
	// isAborted is set before the sidecar closes the socket, which removes it from the hangupMonitor.
	isAborted atomic.Bool
	// hasEffects is set once the current pipeline has started a round trip.
	hasEffects atomic.Bool
	// starts has each possible start of the current pipeline. resendGuard.mutex protects it.
	starts []pipelineStart
}

// socketState is what the kernel knows about the client's side of a connection.
type socketState struct {
	// isReset means that the client has closed the connection before it had read all output.
	isReset, isClosedByClient, hasUnacknowledgedOutput bool
}

type resendVerdict int

const (
	verdictNew resendVerdict = iota
	verdictResend
	// verdictUndecided means that a connection with the same write may have been given up, and its session has not ended.
	verdictUndecided
	// verdictAbandoned means that the write's own client has closed the connection.
	verdictAbandoned
)

// getHangupMonitor is shared by the servers of a process, as are the IDs of their senders.
var (
	getHangupMonitor = sync.OnceValues(newHangupMonitor)
	latestSenderID   atomic.Int32
)

func newResendGuard() *resendGuard {
	_, _ = getHangupMonitor() // This takes its descriptor while there are some. addSender reports the error.
	return &resendGuard{seed: maphash.MakeSeed(), senders: map[int32]*sender{}}
}

func (g *resendGuard) addSender(connection net.Conn) (*sender, error) {
	host, _, _ := net.SplitHostPort(connection.RemoteAddr().String()) // Addresses without a port count as one host.
	added := &sender{id: latestSenderID.Add(1), hostHash: maphash.String(g.seed, host), socket: findSocket(connection)}
	hangups, err := getHangupMonitor()
	if err == nil && added.socket != nil {
		err = hangups.addSocket(added.socket, added.id)
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.senders[added.id] = added
	return added, err
}

// removeSender ends a sender. If isLost is set, its pipeline is refused once, and for refusalPeriod on every connection.
func (g *resendGuard) removeSender(removed *sender, isLost bool, refusalPeriod time.Duration) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if isLost {
		for _, start := range removed.starts {
			g.lost.addPipeline(time.Now(), start, refusalPeriod)
		}
	}
	removed.starts = nil
	delete(g.senders, removed.id)
}

// reportAbort precedes the sidecar's closing of a socket whose session may still be running.
func (g *resendGuard) reportAbort(aborted *sender) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	aborted.isAborted.Store(true)
	g.overdue = append(g.overdue, aborted)
}

func (g *resendGuard) hashWrite(from *sender, parts ...[]byte) uint64 {
	hash := from.hostHash
	for _, part := range parts {
		hash = maphash.Comparable(g.seed, [2]uint64{hash, maphash.Bytes(g.seed, part)})
	}
	return hash
}

// clearWrites follows the certain end of a pipeline.
func (g *resendGuard) clearWrites(from *sender) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	from.starts = from.starts[:0]
}

// judgeWrite decides on the first write of a pipeline that arrived at arrivedAt, and records it unless that is undecided.
func (g *resendGuard) judgeWrite(from *sender, start *pipelineStart, arrivedAt time.Time) resendVerdict {
	var hangupIDs []int32
	if hangups, err := getHangupMonitor(); err == nil {
		hangupIDs = hangups.listHangups()
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	now := time.Now()
	g.scanOverdueLocked(now)
	hasSameWrite := func(other *sender) bool {
		return other != nil && other != from && other.hasStart(start)
	}
	if slices.ContainsFunc(hangupIDs, func(id int32) bool { return hasSameWrite(g.senders[id]) }) ||
		slices.ContainsFunc(g.overdue, func(other *sender) bool { return hasSameWrite(other) && other.isOverdue(now) }) {
		return verdictUndecided
	}
	if !from.hasStart(start) {
		from.starts = append(slices.Delete(from.starts, 0, max(len(from.starts)+1-maxPipelineStarts, 0)), *start)
	}
	if g.lost.matchResend(arrivedAt, start) {
		return verdictResend
	}
	if slices.Contains(hangupIDs, from.id) {
		return verdictAbandoned
	}
	return verdictNew
}

func (g *resendGuard) scanOverdueLocked(now time.Time) {
	if now.Sub(g.scannedAt) < overdueScanInterval {
		return
	}
	g.scannedAt, g.overdue = now, nil
	for _, other := range g.senders {
		if other.isOverdue(now) {
			g.overdue = append(g.overdue, other)
		}
	}
}

// hasStart requires resendGuard.mutex.
func (s *sender) hasStart(start *pipelineStart) bool {
	for index := range s.starts {
		if s.starts[index].matches(start) {
			return true
		}
	}
	return false
}

// isOverdue reports whether the client may have closed the connection although the kernel does not report that. The network
// may be losing packets, and the end of the stream follows the rest of a long pipeline, for which the socket may have no room.
func (s *sender) isOverdue(now time.Time) bool {
	if isAborted := s.isAborted.Load(); isAborted || !s.isPastDue(now) {
		return isAborted
	}
	if s.isUnconfirmed.Load() && !hasSocketData(s.socket) && (s.socket == nil || !getSocketState(s.socket).hasUnacknowledgedOutput) {
		s.isUnconfirmed.Store(false)
	}
	return s.isUnconfirmed.Load() || s.isBusy.Load()
}

func (s *sender) isPastDue(now time.Time) bool {
	dueAt := s.dueAt.Load()
	return dueAt != 0 && monotonic.ConvertToNanos(now) >= dueAt
}

// recordRoundTrip precedes each round trip. endBy is zero if it has no deadline. s may be nil.
func (s *sender) recordRoundTrip(endBy time.Time) {
	if s != nil {
		s.hasEffects.Store(true)
		s.setDueTime(endBy)
	}
}

func (s *sender) setDueTime(dueAt time.Time) {
	if dueAt.IsZero() {
		s.dueAt.Store(0)
	} else {
		s.dueAt.Store(monotonic.ConvertToNanos(dueAt))
	}
}
