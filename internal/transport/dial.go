package transport

import (
	"context"
	"errors"
	"fmt"
	"net"
	"syscall"
	"time"

	"github.com/kiwave/kvgate/internal/jitter"
)

const (
	minDialBackoff = 10 * time.Millisecond
	maxDialBackoff = 250 * time.Millisecond
	// maxDenialBackoff is longer, because a denial lasts and each one costs the server a handshake.
	maxDenialBackoff = 2 * time.Second
)

// dialState limits a Channel to one dial at a time, with a backoff after each failure.
type dialState struct {
	// cancel is non-nil while a dial is in progress.
	cancel context.CancelFunc
	// err is the failure of the last dial. Calls receive it until retryAt.
	err     error
	backoff time.Duration
	retryAt time.Time
}

// startDialLocked returns nil if a dial is in progress afterwards.
func (c *Channel) startDialLocked() error {
	switch {
	case c.closed:
		return errClosed
	case c.dial.cancel != nil:
		return nil
	case c.dial.err != nil && time.Now().Before(c.dial.retryAt):
		return c.dial.err
	}
	ctx, cancel := context.WithTimeout(context.Background(), c.options.DialTimeout)
	c.dial.cancel = cancel
	go c.runConnection(ctx)
	return nil
}

// runConnection dials, and then becomes the connection's reader.
func (c *Channel) runConnection(ctx context.Context) {
	startedAt := time.Now()
	conn, limits, err := c.openConnection(ctx)
	if err != nil {
		c.recordDialFailure(err).runCallbacks()
		return
	}
	connection := newClientConnection(c, conn, limits)
	if err := connection.output.socket.attachToLoop(); err != nil {
		c.recordDialFailure(connection.output.close(err)).runCallbacks()
		return
	}
	connection.liveness.dialTime, connection.liveness.checkedAt = time.Since(startedAt), time.Now()
	c.installConnection(connection).runCallbacks()
	connection.output.socket.tls.setRotation(connection.expire)
	connection.readResponses()
}

// openConnection succeeds only once the server's preface has arrived, because the kernel accepts
// connections for a process that is paused.
func (c *Channel) openConnection(ctx context.Context) (net.Conn, preface, error) {
	conn, err := c.options.Network.Dial(ctx, c.address)
	if err != nil {
		return nil, preface{}, err
	}
	conn = wrapForLoops(conn, c.options.Loops)
	stopWatching := context.AfterFunc(ctx, func() { _ = conn.Close() })
	var limits preface
	if secured, ok := conn.(*TLSConn); ok {
		limits, err = secured.greetServer()
	} else {
		limits, err = exchangePrefaces(conn, "")
	}
	if !stopWatching() {
		err = fmt.Errorf("no preface from the server within dial_timeout=%s", c.options.DialTimeout)
	}
	if err != nil {
		_ = conn.Close()
		return nil, preface{}, err
	}
	return conn, limits, nil
}

func (c *Channel) recordDialFailure(err error) failures {
	switch {
	case errors.Is(err, syscall.ECONNREFUSED):
		err = fmt.Errorf("%w: %w", ErrRefused, err)
	case errors.Is(err, context.DeadlineExceeded):
		// The cause is not wrapped, or callers would take it for the deadline of their own context.
		err = fmt.Errorf("no connection within dial_timeout=%s", c.options.DialTimeout)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.dial.cancel()
	maxBackoff := maxDialBackoff
	if FindDenial(err) != nil {
		maxBackoff = maxDenialBackoff
	}
	backoff := min(max(2*c.dial.backoff, minDialBackoff), maxBackoff)
	c.dial = dialState{err: err, backoff: backoff, retryAt: time.Now().Add(jitter.Shorten(backoff))}
	// A connection past the client's own age cap is better than none, but the server's GOAWAY has a deadline.
	if c.current != nil && c.current.goAwayReceived {
		c.current.finishLocked()
	}
	return c.dispatchWaitingLocked()
}

func (c *Channel) installConnection(connection *clientConnection) failures {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.dial.cancel()
	c.dial = dialState{}
	c.connections[connection] = struct{}{}
	if c.closed {
		connection.closeInBackground(errClosed)
		return c.dispatchWaitingLocked()
	}
	previous := c.current
	c.setCurrentLocked(connection)
	if previous != nil {
		previous.finishLocked()
	}
	if c.options.MaxAge > 0 {
		connection.timer = time.AfterFunc(jitter.Shorten(c.options.MaxAge), connection.expire)
	}
	return c.dispatchWaitingLocked()
}
