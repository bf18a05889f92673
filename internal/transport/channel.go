package transport

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kiwave/kvgate/internal/quota"
	"github.com/kiwave/kvgate/internal/transport/eventloop"
	"github.com/kiwave/kvgate/internal/wire"
)

const (
	// DefaultDialTimeout is the default of ChannelOptions.DialTimeout.
	DefaultDialTimeout        = 2 * time.Second
	defaultClientBacklogBytes = 256 << 20
	maxWaitingCount           = 1 << 14
)

// ChannelOptions configures a Channel. The zero value is valid.
type ChannelOptions struct {
	// Network defaults to TCP.
	Network Network
	// MaxAge makes the channel replace each connection at a random age from MaxAge/2 to MaxAge.
	// 0 means no cap.
	MaxAge time.Duration
	// MaxRequests caps the calls and one-way messages of one connection. 0 means no cap.
	MaxRequests int
	// DialTimeout covers connecting and the server's preface. The default is 2 s.
	DialTimeout time.Duration
	// MaxBacklogBytes is the amount of unwritten data at which further messages fail with ErrNotSent.
	// The default is 256 MiB.
	MaxBacklogBytes int
	// RequestPool is charged for unwritten data, and ResponsePool for the fragments of incomplete
	// responses. A response that it does not cover fails with ErrDiscarded. nil means no limit.
	RequestPool, ResponsePool *quota.Pool
	// RequestPeer is the peer of the charges to RequestPool, or nil.
	RequestPeer *quota.Account
	// LendsPayloads means that a callback of Start gets its payload in the connection's read buffer, and
	// must pass it to RetainPayload to use it after returning.
	LendsPayloads bool
	// Loops, if set, reads the connections and runs the callbacks. Otherwise each connection has a goroutine for that.
	Loops *eventloop.Group
	// OnDisconnect runs on a transport goroutine after the connection in use broke. A drain, Reset
	// and Close do not trigger it. It must not block.
	OnDisconnect func()
	// OnSilence runs on its own goroutine when the connection in use first leaves a ping unanswered. What drops
	// one flow usually drops the others too, so it should call CheckLiveness on the related channels.
	OnSilence func()
	// CountsIdleTime counts the time without calls as silence once a ping goes unanswered. It is for a node that relays
	// requests: it gets none while its callers' flows are dropped, so the delays of the two hops would add up.
	// After a long idle time, OnSilence also runs when a call has waited for one check.
	CountsIdleTime bool
}

// Channel is one logical multiplexed connection to an address. It dials on first use, and replaces
// its connection at the age and request caps of either end. It is safe for concurrent use.
type Channel struct {
	address string
	options ChannelOptions
	// ready mirrors current != nil.
	ready atomic.Bool

	// mutex also guards the mutable fields of every clientConnection. It is acquired before
	// output.mutex, and is not held during I/O or callbacks.
	mutex  sync.Mutex
	closed bool
	// current takes new messages. connections also contains those that are draining.
	current     *clientConnection
	connections map[*clientConnection]struct{}
	calls       map[uint64]pendingCall
	lastCallID  uint64
	// waiting holds encoded messages that no connection can take yet.
	waiting       []message
	waitingBytes  int
	waitingCharge quota.Charge
	// barrierCount is the number of draining connections that may hold undelivered one-way messages.
	// Later one-way messages wait until it is 0, or they could overtake those.
	barrierCount int
	dial         dialState
}

type pendingCall struct {
	callback func(payload []byte, err error)
	// connection is nil while the request is in Channel.waiting.
	connection *clientConnection
	isLongPoll bool
	isReserved bool
}

// Pending is a call in progress. The zero value is a completed call.
type Pending struct {
	channel *Channel
	callID  uint64
}

// NewChannel returns a channel to address. It starts no goroutine until it is used.
func NewChannel(address string, options ChannelOptions) *Channel {
	if options.Network == nil {
		options.Network = TCP
	}
	options.DialTimeout = cmp.Or(options.DialTimeout, DefaultDialTimeout)
	options.MaxBacklogBytes = cmp.Or(options.MaxBacklogBytes, defaultClientBacklogBytes)
	c := &Channel{
		address:     address,
		options:     options,
		connections: map[*clientConnection]struct{}{},
		calls:       map[uint64]pendingCall{},
	}
	c.waitingCharge = c.newRequestCharge()
	return c
}

func (c *Channel) newRequestCharge() quota.Charge {
	return quota.Charge{Pool: c.options.RequestPool, Peer: c.options.RequestPeer}
}

func (c *Channel) setWaitingBytesLocked(sizeBytes int) {
	c.waitingCharge.Add(sizeBytes - c.waitingBytes)
	c.waitingBytes = sizeBytes
}

// Address returns the address that the channel dials.
func (c *Channel) Address() string { return c.address }

// Ready reports whether an established connection is usable now.
func (c *Channel) Ready() bool { return c.ready.Load() }

// GetBacklogBytes returns the size of the messages that wait for a connection, or for the current one's socket.
func (c *Channel) GetBacklogBytes() int64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	sizeBytes := int64(c.waitingBytes)
	if c.current != nil {
		sizeBytes += c.current.output.backlogBytes.Load()
	}
	return sizeBytes
}

// Start sends a request, which it marshals before returning. If it returns an error, which always
// matches ErrNotSent, callback never runs. Otherwise callback runs exactly once unless the call is
// cancelled. It runs on a transport goroutine, must not block, and owns payload unless
// LendsPayloads is set. Its error matches ErrNotSent or ErrConnectionLost, or is a *RemoteError.
func (c *Channel) Start(method wire.Method, request Marshaler, callback func(payload []byte, err error)) (Pending, error) {
	callID, err := c.submit(header{kind: kindRequest, method: method}, request, callback)
	if err != nil {
		return Pending{}, err
	}
	return Pending{channel: c, callID: callID}, nil
}

// RetainPayload returns a callback's payload, or a copy in arena if the payload may be lent.
func (c *Channel) RetainPayload(arena *wire.Arena, payload []byte) []byte {
	if !c.options.LendsPayloads || len(payload) > maxFramePayloadBytes {
		return payload
	}
	return arena.CopyBytes(payload)
}

// Send sends a one-way message and never blocks. A failed dial or a broken connection loses messages
// silently; otherwise the server handles them in order, also across rotations.
func (c *Channel) Send(method wire.Method, message Marshaler) error {
	_, err := c.submit(header{kind: kindOneWay, method: method}, message, nil)
	return err
}

// Call sends a request and decodes its response. If ctx ends first, the error matches ctx.Err(), and
// also ErrNotSent if the request had not reached a connection.
func (c *Channel) Call(ctx context.Context, method wire.Method, request Marshaler, response Unmarshaler) error {
	if err := ctx.Err(); err != nil {
		return newNotSentError(c.address, err)
	}
	type outcome struct {
		payload []byte
		err     error
	}
	outcomes := make(chan outcome, 1)
	pending, err := c.Start(method, request, func(payload []byte, err error) {
		outcomes <- outcome{c.RetainPayload(nil, payload), err}
	})
	if err != nil {
		return err
	}
	var result outcome
	select {
	case result = <-outcomes:
	case <-ctx.Done():
		if call, cancelled := c.removeCall(pending.callID); cancelled {
			if call.connection == nil {
				return newNotSentError(c.address, ctx.Err())
			}
			return ctx.Err()
		}
		result = <-outcomes
	}
	if result.err != nil || response == nil {
		return result.err
	}
	if err := response.UnmarshalVTUnsafe(result.payload); err != nil {
		return fmt.Errorf("decode response of method=%s from address=%s: %w", method, c.address, err)
	}
	return nil
}

// Cancel abandons the call and reports whether its callback will never run. The server may still
// handle the request. The connection stays open.
func (p Pending) Cancel() bool {
	if p.channel == nil {
		return false
	}
	_, cancelled := p.channel.removeCall(p.callID)
	return cancelled
}

// MarkReserved says that the caller has reserved the response's memory, so the channel does not charge it again.
func (p Pending) MarkReserved() {
	if p.channel == nil {
		return
	}
	p.channel.mutex.Lock()
	defer p.channel.mutex.Unlock()
	if call, found := p.channel.calls[p.callID]; found {
		call.isReserved = true
		p.channel.calls[p.callID] = call
	}
}

func (c *Channel) selectResponsePool(h header) *quota.Pool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.calls[h.callID].isReserved {
		return nil
	}
	return c.options.ResponsePool
}

// Connect starts a dial, unless the channel is connected, dialing or backing off.
func (c *Channel) Connect() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.current == nil {
		_ = c.startDialLocked()
	}
}

// Reset breaks the channel's connections and fails their calls. The next use dials again.
func (c *Channel) Reset() { c.closeConnections(errReset) }

// Close fails all calls and makes the channel's goroutines exit. It does not wait for callbacks, so
// it may be called from one, or under a lock that they take.
func (c *Channel) Close() {
	c.mutex.Lock()
	c.closed = true
	if c.dial.cancel != nil {
		c.dial.cancel()
	}
	c.mutex.Unlock()
	c.closeConnections(errClosed)
}

func (c *Channel) closeConnections(cause error) {
	c.mutex.Lock()
	c.setCurrentLocked(nil)
	outputs := make([]*output, 0, len(c.connections))
	for connection := range c.connections {
		outputs = append(outputs, connection.output)
	}
	c.mutex.Unlock()
	for _, output := range outputs {
		_ = output.close(cause)
	}
}

func (c *Channel) setCurrentLocked(connection *clientConnection) {
	c.current = connection
	c.ready.Store(connection != nil)
}

func (c *Channel) submit(h header, body Marshaler, callback func([]byte, error)) (callID uint64, err error) {
	m, err := newMessage(h, body)
	if err != nil {
		return 0, newNotSentError(c.address, err)
	}
	c.mutex.Lock()
	if h.kind == kindRequest {
		c.lastCallID++
		m.callID = c.lastCallID
	}
	connection := c.selectConnectionLocked(h.kind)
	if connection != nil {
		err = connection.enqueueLocked(&m, callback)
	} else {
		err = c.addWaitingLocked(&m, callback)
	}
	c.mutex.Unlock()
	if err != nil {
		return 0, newNotSentError(c.address, err)
	}
	if connection != nil {
		connection.output.flush()
	}
	return m.callID, nil
}

// selectConnectionLocked returns nil if a message of this kind has to wait.
func (c *Channel) selectConnectionLocked(kind frameKind) *clientConnection {
	if kind == kindOneWay && c.barrierCount > 0 {
		return nil
	}
	return c.current
}

func (c *Channel) addWaitingLocked(m *message, callback func([]byte, error)) error {
	if c.current == nil {
		if err := c.startDialLocked(); err != nil {
			return err
		}
	}
	if len(c.waiting) >= maxWaitingCount || c.waitingBytes >= c.options.MaxBacklogBytes {
		return fmt.Errorf("%w: %d messages of %d bytes wait for a connection", errBacklogFull, len(c.waiting), c.waitingBytes)
	}
	if err := m.encode(); err != nil {
		return err
	}
	c.waiting = append(c.waiting, *m)
	c.setWaitingBytesLocked(c.waitingBytes + m.size)
	if m.kind == kindRequest {
		c.calls[m.callID] = pendingCall{callback: callback}
	}
	return nil
}

// dispatchWaitingLocked passes waiting messages to the current connection. Those that remain wait
// for a dial or a barrier, or fail if no dial is possible. The caller must run the returned failures.
func (c *Channel) dispatchWaitingLocked() failures {
	var failed failures
	waiting, outputToFlush := c.waiting, (*output)(nil)
	c.waiting = nil
	c.setWaitingBytesLocked(0)
	for index := range waiting {
		m := &waiting[index]
		call, isPending := c.calls[m.callID]
		if m.kind == kindRequest && !isPending {
			continue
		}
		var err error
		if connection := c.selectConnectionLocked(m.kind); connection != nil {
			err, outputToFlush = connection.enqueueLocked(m, call.callback), connection.output
		} else {
			err = c.addWaitingLocked(m, call.callback)
		}
		if err != nil && isPending {
			delete(c.calls, m.callID)
			failed = append(failed, failure{call.callback, newNotSentError(c.address, err)})
		}
	}
	if outputToFlush != nil {
		go outputToFlush.flush()
	}
	return failed
}

// removeCall ends a call. Whoever removes a call decides whether its callback runs.
func (c *Channel) removeCall(callID uint64) (pendingCall, bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	call, found := c.calls[callID]
	if !found {
		return call, false
	}
	delete(c.calls, callID)
	if call.connection != nil {
		call.connection.pendingCount--
		if !call.isLongPoll {
			call.connection.liveness.promptCallCount--
		}
		call.connection.closeIfDrainedLocked()
	}
	return call, true
}

type failure struct {
	callback func([]byte, error)
	err      error
}

// failures are callbacks that were collected under Channel.mutex, to run after it is released.
type failures []failure

func (f failures) runCallbacks() {
	for _, failure := range f {
		failure.callback(nil, failure.err)
	}
}
