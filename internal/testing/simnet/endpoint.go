package simnet

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"sync"
	"syscall"
	"time"
)

// BufferBytes bounds the bytes of one direction that have been written and not yet read.
const BufferBytes = 1 << 20

// segment is one write in transit, or the end of the stream if err is set.
type segment struct {
	data      []byte
	err       error
	arrivesAt time.Time
}

// endpoint is one end of a connection. Segments arrive lazily, when the endpoint is used and before
// every change of the faults.
type endpoint struct {
	host    *Host
	address address
	peer    *endpoint
	random  *rand.Rand
	// dialedLink leads from the host that opened the connection.
	dialedLink link
	// changed wakes this endpoint's readers and writers.
	changed sync.Cond

	// inTransit and received hold the inbound bytes. bufferedBytes is their total.
	inTransit     []segment
	received      [][]byte
	bufferedBytes int
	// readErr follows the received bytes. writeErr is set once the connection is broken.
	readErr  error
	writeErr error
	// timeoutAt is when the connection breaks, if the peer has crashed silently.
	timeoutAt time.Time
	// isDropped is true if no further segment arrives.
	isDropped bool

	closed        bool
	resetSent     bool
	readDeadline  time.Time
	writeDeadline time.Time
}

func (e *endpoint) LocalAddr() net.Addr  { return e.address }
func (e *endpoint) RemoteAddr() net.Addr { return e.peer.address }

func (e *endpoint) getOutboundLink() link { return link{e.host.name, e.peer.host.name} }

func (e *endpoint) Read(buffer []byte) (int, error) {
	e.host.network.mutex.Lock()
	defer e.host.network.mutex.Unlock()
	for {
		e.receiveLocked()
		switch {
		case e.closed:
			return 0, newOperationError("read", e.peer.address, net.ErrClosed)
		case hasPassed(e.readDeadline):
			return 0, newOperationError("read", e.peer.address, os.ErrDeadlineExceeded)
		case len(e.received) > 0 || len(buffer) == 0:
			return e.consumeLocked(buffer), nil
		case e.readErr != nil:
			return 0, e.readErr
		}
		e.waitLocked(e.readDeadline)
	}
}

func (e *endpoint) consumeLocked(buffer []byte) int {
	size := 0
	for size < len(buffer) && len(e.received) > 0 {
		copied := copy(buffer[size:], e.received[0])
		size += copied
		if e.received[0] = e.received[0][copied:]; len(e.received[0]) == 0 {
			e.received[0], e.received = nil, e.received[1:]
		}
	}
	if e.bufferedBytes >= BufferBytes {
		e.peer.changed.Broadcast()
	}
	e.bufferedBytes -= size
	return size
}

func (e *endpoint) Write(data []byte) (int, error) {
	n := e.host.network
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for written := 0; ; {
		e.receiveLocked()
		size := min(len(data)-written, BufferBytes-e.peer.bufferedBytes)
		switch {
		case e.closed:
			return written, newOperationError("write", e.peer.address, net.ErrClosed)
		case hasPassed(e.writeDeadline):
			return written, newOperationError("write", e.peer.address, os.ErrDeadlineExceeded)
		case e.writeErr != nil:
			return written, newOperationError("write", e.peer.address, e.writeErr)
		}
		if size > 0 {
			e.peer.bufferedBytes += size
			e.sendLocked(segment{data: bytes.Clone(data[written : written+size])})
			written += size
		}
		if e.peer.closed && !n.poweredOff[e.peer.host.name] {
			e.peer.sendResetLocked()
		}
		if written == len(data) {
			return written, nil
		}
		e.waitLocked(e.writeDeadline)
	}
}

func (e *endpoint) Close() error {
	e.host.network.mutex.Lock()
	defer e.host.network.mutex.Unlock()
	if e.closed {
		return newOperationError("close", e.peer.address, net.ErrClosed)
	}
	e.markClosedLocked()
	e.sendLocked(segment{err: io.EOF})
	if e.bufferedBytes > 0 {
		e.sendResetLocked() // Unread bytes cause a reset, which releases a blocked writer.
	}
	return nil
}

func (e *endpoint) SetDeadline(deadline time.Time) error {
	e.setDeadline(&e.readDeadline, deadline)
	e.setDeadline(&e.writeDeadline, deadline)
	return nil
}

func (e *endpoint) SetReadDeadline(deadline time.Time) error {
	e.setDeadline(&e.readDeadline, deadline)
	return nil
}

func (e *endpoint) SetWriteDeadline(deadline time.Time) error {
	e.setDeadline(&e.writeDeadline, deadline)
	return nil
}

func (e *endpoint) setDeadline(field *time.Time, deadline time.Time) {
	e.host.network.mutex.Lock()
	defer e.host.network.mutex.Unlock()
	*field = deadline
	e.changed.Broadcast()
}

func (e *endpoint) markClosedLocked() {
	e.closed = true
	e.inTransit, e.received = nil, nil
	delete(e.host.network.endpoints, e)
	e.changed.Broadcast()
}

func (e *endpoint) sendLocked(s segment) {
	if e.peer.closed || e.peer.writeErr != nil {
		return
	}
	latency := e.host.network.getLatencyLocked(e.getOutboundLink())
	s.arrivesAt = time.Now().Add(latency.delay + time.Duration(e.random.Int64N(int64(latency.jitter)+1)))
	lossRatio := e.host.network.lossRatios[e.getOutboundLink()]
	for timeout := RetransmissionTimeout; lossRatio > 0 && e.random.Float64() < lossRatio; timeout *= 2 {
		s.arrivesAt = s.arrivesAt.Add(timeout)
	}
	e.peer.inTransit = append(e.peer.inTransit, s)
	e.peer.changed.Broadcast()
}

func (e *endpoint) sendResetLocked() {
	if !e.resetSent {
		e.resetSent = true
		e.sendLocked(segment{err: syscall.ECONNRESET})
	}
}

func (e *endpoint) breakLocked(cause error) {
	e.inTransit, e.writeErr, e.timeoutAt = nil, cause, time.Time{}
	if e.readErr == nil {
		e.readErr = newOperationError("read", e.peer.address, cause)
	}
}

// receiveLocked processes the segments that have arrived. One that is late delays those behind it.
func (e *endpoint) receiveLocked() {
	for hasPassed(e.getNextArrivalLocked()) {
		s := e.inTransit[0]
		e.inTransit[0], e.inTransit = segment{}, e.inTransit[1:]
		switch {
		case s.err == nil:
			e.received = append(e.received, s.data)
		case errors.Is(s.err, io.EOF):
			e.readErr = io.EOF
		default:
			e.breakLocked(s.err)
		}
	}
	if hasPassed(e.timeoutAt) {
		e.breakLocked(syscall.ETIMEDOUT)
	}
}

// getNextArrivalLocked returns zero if no segment can arrive under the current faults.
func (e *endpoint) getNextArrivalLocked() time.Time {
	if len(e.inTransit) == 0 || e.isDropped || e.host.network.isHeldLocked(e.peer.getOutboundLink()) {
		return time.Time{}
	}
	return e.inTransit[0].arrivesAt
}

func (e *endpoint) waitLocked(deadline time.Time) {
	wakeAt := deadline
	for _, event := range [...]time.Time{e.getNextArrivalLocked(), e.timeoutAt} {
		if !event.IsZero() && (wakeAt.IsZero() || event.Before(wakeAt)) {
			wakeAt = event
		}
	}
	waitLocked(&e.changed, wakeAt)
}

func hasPassed(instant time.Time) bool { return !instant.IsZero() && !time.Now().Before(instant) }
