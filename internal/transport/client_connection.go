package transport

import (
	"fmt"
	"math"
	"math/rand/v2"
	"net"
	"time"

	"github.com/kiwave/kvgate/internal/wire"
)

// clientConnection is one established connection of a Channel. It is current until finishLocked,
// and then drains: it closes once the server has acknowledged the finish and no call is pending.
type clientConnection struct {
	channel         *Channel
	output          *output
	maxMessageBytes int
	// The replacement is dialed at rotationRequestCount, so that it is normally ready before maxRequests.
	rotationRequestCount int
	maxRequests          int

	// Channel.mutex guards the remaining fields.
	requestCount       int
	pendingCount       int
	expired            bool
	goAwayReceived     bool
	carriedOneWay      bool
	holdsBarrier       bool
	finishAcknowledged bool
	// timer is the age cap while the connection is current, and then the drain timeout.
	timer    *time.Timer
	liveness liveness
}

func newClientConnection(channel *Channel, conn net.Conn, limits preface) *clientConnection {
	maxRequests := math.MaxInt
	for _, limit := range []int{channel.options.MaxRequests, int(limits.maxRequests)} {
		if limit > 0 {
			maxRequests = min(maxRequests, limit)
		}
	}
	c := &clientConnection{
		channel:              channel,
		output:               newOutput(newSocket(conn, false), false, channel.newRequestCharge()),
		maxMessageBytes:      int(min(limits.maxMessageBytes, MaxMessageBytes)),
		rotationRequestCount: maxRequests - maxRequests/10 - rand.N(maxRequests/5+1),
		maxRequests:          maxRequests,
	}
	c.output.loops = channel.options.Loops
	return c
}

// enqueueLocked adds m to the current connection. The caller must flush the output.
func (c *clientConnection) enqueueLocked(m *message, callback func([]byte, error)) error {
	if err := m.checkSize(c.maxMessageBytes); err != nil {
		return err
	}
	if backlogBytes := c.output.backlogBytes.Load(); backlogBytes >= int64(c.channel.options.MaxBacklogBytes) {
		return fmt.Errorf("%w: %d bytes are unwritten", errBacklogFull, backlogBytes)
	}
	if m.size > maxFramePayloadBytes && !c.liveness.hasPinged {
		// The server then reports its progress with the message.
		c.enqueuePingLocked()
	}
	if err := c.output.enqueue(m); err != nil {
		return err
	}
	if m.kind == kindRequest {
		c.channel.calls[m.callID] = pendingCall{callback: callback, connection: c, isLongPoll: isLongPoll(m.method)}
		c.pendingCount++
		if !isLongPoll(m.method) {
			c.liveness.promptCallCount++
			c.expectDataLocked()
		}
	} else {
		c.carriedOneWay = true
		c.expectDataLocked()
	}
	if c.requestCount++; c.expired || c.requestCount >= c.rotationRequestCount {
		_ = c.channel.startDialLocked() // During a backoff, a later message tries again.
	}
	if c.requestCount >= c.maxRequests {
		c.finishLocked()
	}
	return nil
}

func (c *clientConnection) expire() {
	c.channel.mutex.Lock()
	defer c.channel.mutex.Unlock()
	if c.channel.current == c {
		c.expired = true
		_ = c.channel.startDialLocked() // During a backoff, a later message tries again.
	}
}

// finishLocked starts the drain. It is called at most once, when the connection stops being current.
func (c *clientConnection) finishLocked() {
	if c.channel.current == c {
		c.channel.setCurrentLocked(nil)
	}
	if c.carriedOneWay {
		c.holdsBarrier = true
		c.channel.barrierCount++
	}
	stopTimer(c.timer)
	c.timer = time.AfterFunc(drainTimeout, func() { _ = c.output.close(errDrainTimeout) })
	// This fails only on a closed connection, whose reader then cleans up.
	_ = c.output.enqueue(&message{header: header{kind: kindFinish}})
	go c.output.flush()
	c.expectDataLocked()
}

func (c *clientConnection) releaseBarrierLocked() {
	if c.holdsBarrier {
		c.holdsBarrier = false
		c.channel.barrierCount--
	}
}

func (c *clientConnection) closeIfDrainedLocked() {
	if c.finishAcknowledged && c.pendingCount == 0 {
		c.closeInBackground(errDrained)
	}
}

// closeInBackground is for callers that hold Channel.mutex.
func (c *clientConnection) closeInBackground(cause error) {
	go func() { _ = c.output.close(cause) }()
}

func (c *clientConnection) readResponses() {
	frames := decoder{maxMessageBytes: MaxMessageBytes, deliver: c.handleMessage, discard: func(h header) error {
		c.completeCall(h.callID, nil, ErrDiscarded)
		return nil
	}}
	if c.channel.options.LendsPayloads {
		frames.retainPayload = func(_ header, data []byte) []byte { return data }
	}
	frames.beforeJoin = c.output.socket.prepareToJoin
	joins := joiner{socket: c.output.socket}
	frames.unorderedKind = kindResponse
	frames.deliverFragments = func(h header, fragments *fragmentBuffer) error {
		joins.startJoin(fragments, func(payload []byte) { c.completeCall(h.callID, payload, nil) })
		return nil
	}
	frames.selectPool, frames.fragments.charge.IsTransient = c.channel.selectResponsePool, true
	err := c.output.socket.readLoop(func(data []byte, _ time.Time) error {
		c.liveness.readCount.Add(1)
		return frames.decode(data)
	})
	frames.release()
	joins.waitUntilIdle()
	failed, wasCurrent := c.detach(c.output.close(err))
	failed.runCallbacks()
	if wasCurrent && c.channel.options.OnDisconnect != nil {
		c.channel.options.OnDisconnect()
	}
}

func (c *clientConnection) handleMessage(h header, payload []byte) error {
	switch h.kind {
	case kindResponse:
		c.completeCall(h.callID, payload, nil)
	case kindError:
		var err error = &RemoteError{Message: string(payload)}
		if h.method == deniedMarker {
			err = newNotSentError(c.channel.address, &RejectionError{Code: wire.CodePermissionDenied, Message: string(payload)})
		}
		c.completeCall(h.callID, nil, err)
	case kindDropped:
		c.completeCall(h.callID, nil, fmt.Errorf("%w: address=%s dropped the response: %w", ErrConnectionLost, c.channel.address, errBacklogFull))
	case kindGoAway, kindShutdown:
		c.handleGoAway(h.kind == kindShutdown)
	case kindFinishAck:
		return c.handleFinishAck()
	default:
		return newMalformedError("kind=%d is not valid from a server", h.kind)
	}
	return nil
}

// completeCall discards the response of a cancelled call. Call IDs are never reused.
func (c *clientConnection) completeCall(callID uint64, payload []byte, err error) {
	if call, found := c.channel.removeCall(callID); found {
		call.callback(payload, err)
	}
}

func (c *clientConnection) handleGoAway(shutdown bool) {
	c.channel.mutex.Lock()
	defer c.channel.mutex.Unlock()
	if c.channel.current != c {
		return
	}
	c.goAwayReceived = true
	if err := c.channel.startDialLocked(); err != nil || shutdown {
		c.finishLocked()
	}
}

func (c *clientConnection) handleFinishAck() error {
	c.channel.mutex.Lock()
	if c.channel.current == c {
		c.channel.mutex.Unlock()
		return newMalformedError("the server acknowledged a finish that was not sent")
	}
	c.finishAcknowledged = true
	c.releaseBarrierLocked()
	c.closeIfDrainedLocked()
	failed := c.channel.dispatchWaitingLocked()
	c.channel.mutex.Unlock()
	failed.runCallbacks()
	return nil
}

// detach removes a closed connection from its channel and fails its calls.
func (c *clientConnection) detach(cause error) (failed failures, wasCurrent bool) {
	channel := c.channel
	unsentCallIDs := map[uint64]bool{}
	c.output.discardBacklog(unsentCallIDs)
	notSentErr := newNotSentError(channel.address, cause)
	lostErr := fmt.Errorf("%w: address=%s: %w", ErrConnectionLost, channel.address, cause)

	channel.mutex.Lock()
	defer channel.mutex.Unlock()
	if wasCurrent = channel.current == c; wasCurrent {
		channel.setCurrentLocked(nil)
	}
	delete(channel.connections, c)
	stopTimer(c.timer)
	stopTimer(c.liveness.timer)
	c.releaseBarrierLocked()
	for callID, call := range channel.calls {
		if call.connection != c {
			continue
		}
		delete(channel.calls, callID)
		if unsentCallIDs[callID] {
			failed = append(failed, failure{call.callback, notSentErr})
		} else {
			failed = append(failed, failure{call.callback, lostErr})
		}
	}
	return append(failed, channel.dispatchWaitingLocked()...), wasCurrent
}
