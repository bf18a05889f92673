package resend

import (
	"hash/maphash"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/kiwave/kvgate/internal/monotonic"
)

// maxPipelineStarts bounds the inputs of a connection that may each have started its current pipeline.
const maxPipelineStarts = 16

// A Boundary says whether a pipeline ends with an input, for a client that reads all replies before its next pipeline.
type Boundary int

const (
	// BoundaryEnd means that the next input starts a pipeline.
	BoundaryEnd Boundary = iota
	// BoundaryNone means that it continues this one.
	BoundaryNone
	// BoundaryUnknown means that it may do either.
	BoundaryUnknown
)

// socketState is what the kernel knows about the client's side of a connection.
type socketState struct {
	// isReset means that the client has closed the connection before it had read all output.
	isReset, isClosedByClient, hasUnreadInput, hasUnacknowledgedOutput bool
}

// A Tracker follows the pipelines of one connection. Only RecordRoundTrip and MarkAborted are safe for concurrent use.
type Tracker struct {
	guard    *Guard
	hostHash uint64
	// socket is nil unless the connection has one.
	socket syscall.RawConn
	// id is 0 until the first write is judged.
	id int32

	boundary Boundary
	// inputAt is when the latest input was read, and silence the time without input before its pipeline.
	inputAt time.Time
	silence time.Duration
	// isJudged is set once the current pipeline has had a write, and hasStarts while starts may have elements.
	isJudged, hasStarts, isRefusing bool

	// starts has each possible start of the current pipeline. Guard.mutex protects it.
	starts []pipelineStart
	// dueAt, from monotonic.ConvertToNanos, is when the current pipeline's last round trip must end, or 0.
	dueAt atomic.Int64
	// isBusy is set from the arrival of a pipeline with writes until its last replies, and isUnconfirmed from then until the
	// socket is found idle after dueAt.
	isBusy, isUnconfirmed atomic.Bool
	// hasEffects is set once the current pipeline has started a round trip.
	hasEffects, isAborted atomic.Bool
}

// NewTracker returns the Tracker of a connection from host. socket may be nil. The caller must end it with Finish.
func (g *Guard) NewTracker(now time.Time, host string, socket syscall.RawConn) *Tracker {
	return &Tracker{guard: g, hostHash: maphash.String(g.seed, host), socket: socket, inputAt: now}
}

// StartInput precedes the commands of an input. If they start a pipeline, its round trips must end by dueAt, unless that
// is zero. isIdle means that every earlier command has been answered.
func (t *Tracker) StartInput(now, dueAt time.Time, isIdle bool) {
	if t.boundary == BoundaryEnd && isIdle && t.hasStarts {
		t.hasStarts = false
		t.guard.clearStarts(t)
	}
	if t.boundary != BoundaryNone {
		t.isJudged = false
		t.silence = now.Sub(t.inputAt)
		t.setDueTime(dueAt)
	}
	t.inputAt = now
	if t.hasStarts {
		t.isBusy.Store(true)
	}
}

// FinishInput precedes the last replies to an input. If it returns true, the connection must run no further command,
// because a resend may continue in a later input.
func (t *Tracker) FinishInput(boundary Boundary) (mustEnd bool) {
	t.boundary = boundary
	if boundary == BoundaryNone || !t.hasStarts {
		return false
	}
	mustEnd = t.isRefusing && boundary == BoundaryUnknown
	t.isRefusing = false
	t.isUnconfirmed.Store(true)
	t.isBusy.Store(false)
	return mustEnd
}

// IsJudged reports whether JudgeWrite has been called for the current pipeline.
func (t *Tracker) IsJudged() bool { return t.isJudged }

// IsRefusing reports whether the current pipeline is a resend.
func (t *Tracker) IsRefusing() bool { return t.isRefusing }

// GetSilence returns the time without input before the current pipeline, which bounds how long the network has delayed that.
func (t *Tracker) GetSilence() time.Duration { return t.silence }

// JudgeWrite decides on the current pipeline, which arrived at arrivedAt, by the parts of its first write and the input after
// that. The caller repeats it while it is undecided. The verdict holds despite an error.
func (t *Tracker) JudgeWrite(now, arrivedAt time.Time, write [][]byte, following []byte) (_ Verdict, err error) {
	if t.id == 0 {
		err = t.guard.addTracker(t)
	}
	if !t.hasStarts {
		t.hasEffects.Store(false)
	}
	t.isJudged, t.hasStarts = true, true
	t.isBusy.Store(true)
	hash := t.hostHash
	for _, part := range write {
		hash = maphash.Comparable(t.guard.seed, [2]uint64{hash, maphash.Bytes(t.guard.seed, part)})
	}
	start := newPipelineStart(hash, following)
	return t.guard.judgeStart(now, arrivedAt, t, &start), err
}

// RefusePipeline treats the current pipeline as a resend. If its replies are lost too, the next attempt is refused as well.
func (t *Tracker) RefusePipeline() {
	t.isRefusing = true
	t.hasEffects.Store(true)
}

// RecordRoundTrip precedes each round trip. endBy is zero if that has no deadline.
func (t *Tracker) RecordRoundTrip(endBy time.Time) {
	t.hasEffects.Store(true)
	t.setDueTime(endBy)
}

// MarkAborted precedes a closing of the socket before Finish, after which the kernel reports nothing about it.
func (t *Tracker) MarkAborted() { t.guard.markAborted(t) }

// A Delivery says what has become of a connection's replies.
type Delivery int

const (
	// DeliveryComplete means that nothing shows a loss.
	DeliveryComplete Delivery = iota
	// DeliveryLost means that the client has not read them all.
	DeliveryLost
	// DeliveryUnacknowledged means that the client has closed at least its sending side before it received them all.
	DeliveryUnacknowledged
	// DeliveryOpen means that the client has not closed the socket.
	DeliveryOpen
)

// CheckDelivery follows the connection's last output, and precedes the closing of either side of its socket.
func (t *Tracker) CheckDelivery() Delivery {
	switch {
	case !t.hasStarts || !t.hasEffects.Load():
		return DeliveryComplete
	case t.boundary == BoundaryNone || t.isAborted.Load():
		return DeliveryLost
	}
	switch state := t.getSocketState(); {
	case state.isReset:
		return DeliveryLost
	case !state.isClosedByClient:
		return DeliveryOpen
	case state.hasUnacknowledgedOutput:
		return DeliveryUnacknowledged
	default:
		return DeliveryComplete
	}
}

// Finish ends the Tracker of a client with clientTimeout.
func (t *Tracker) Finish(now time.Time, isLost bool, clientTimeout time.Duration) {
	if t.id == 0 {
		return
	}
	// A client that has left before its timeout may have a shorter one, or may not resend at all, as after a cancellation.
	var refusalPeriod time.Duration
	if t.isPastDue(now) {
		refusalPeriod = clientTimeout
	}
	t.guard.removeTracker(now, t, isLost, refusalPeriod)
}

// AcknowledgeInput sends any delayed acknowledgement, after which a client retransmits the rest of its data. It returns the
// connection's lowest round-trip time, or 0.
func (t *Tracker) AcknowledgeInput() time.Duration {
	if t.socket == nil {
		return 0
	}
	return acknowledgeInput(t.socket)
}

func (t *Tracker) getSocketState() socketState {
	if t.socket == nil {
		return socketState{isClosedByClient: true}
	}
	return getSocketState(t.socket)
}

func (t *Tracker) hasStartLocked(start *pipelineStart) bool {
	for index := range t.starts {
		if t.starts[index].matches(start) {
			return true
		}
	}
	return false
}

func (t *Tracker) addStartLocked(start *pipelineStart) {
	if !t.hasStartLocked(start) {
		t.starts = append(slices.Delete(t.starts, 0, max(len(t.starts)+1-maxPipelineStarts, 0)), *start)
	}
}

// isOverdue reports whether the client may have closed the connection although the kernel does not report that. The network
// may be losing packets, and the end of the stream follows the rest of a long pipeline, for which the socket may have no room.
func (t *Tracker) isOverdue(now time.Time) bool {
	if isAborted := t.isAborted.Load(); isAborted || !t.isPastDue(now) {
		return isAborted
	}
	if t.isUnconfirmed.Load() {
		if state := t.getSocketState(); !state.hasUnreadInput && !state.hasUnacknowledgedOutput {
			t.isUnconfirmed.Store(false)
		}
	}
	return t.isUnconfirmed.Load() || t.isBusy.Load()
}

func (t *Tracker) isPastDue(now time.Time) bool {
	dueAt := t.dueAt.Load()
	return dueAt != 0 && monotonic.ConvertToNanos(now) >= dueAt
}

func (t *Tracker) setDueTime(dueAt time.Time) {
	var nanos int64
	if !dueAt.IsZero() {
		nanos = monotonic.ConvertToNanos(dueAt)
	}
	t.dueAt.Store(nanos)
}
