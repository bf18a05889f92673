package transport

import (
	"net"
	"time"

	"github.com/kiwave/kvgate/internal/transport/eventloop"
)

// idleReadBytes is the buffer that a connection without a rawSocket holds while it waits for data.
const idleReadBytes = 2 << 10

// maxLoopMessageBytes is the largest message that an event loop joins, which takes about 100 µs.
const maxLoopMessageBytes = 256 << 10

// socket is a connection, with the operating system's fast paths where they exist.
type socket struct {
	conn net.Conn
	// raw is nil unless the connection is TCP on Linux.
	raw *rawSocket
	// tls is nil unless conn is a TLSConn. raw then carries its records.
	tls *TLSConn
}

// wrapForLoops returns conn, such that its socket can attach it to one of loops. Nothing may have used conn yet.
func wrapForLoops(conn net.Conn, loops *eventloop.Group) net.Conn {
	secured, ok := conn.(*TLSConn)
	if !ok {
		return loops.Wrap(conn)
	}
	secured.Conn = loops.Wrap(secured.Conn)
	secured.records.Conn = secured.Conn
	return secured
}

// newSocket wraps conn. With timestamps, readLoop reports when the kernel received the data.
func newSocket(conn net.Conn, timestamps bool) *socket {
	if secured, ok := conn.(*TLSConn); ok {
		return &socket{conn: conn, raw: newRawSocket(secured.Conn, timestamps), tls: secured}
	}
	return &socket{conn: conn, raw: newRawSocket(conn, timestamps)}
}

// attachToLoop follows the prefaces. It does nothing unless wrapForLoops has wrapped the connection.
func (s *socket) attachToLoop() error { return s.raw.attachToLoop() }

// prepareToBlock must precede every wait, and all long work, in the consumer of readLoop.
func (s *socket) prepareToBlock() { s.raw.leaveLoop() }

// prepareToJoin is prepareToBlock for the joining and handling of a fragmented message.
func (s *socket) prepareToJoin(sizeBytes int) {
	if sizeBytes > maxLoopMessageBytes {
		s.prepareToBlock()
	}
}

func (s *socket) supportsTryWrite() bool { return s.raw != nil }

// tryWrite writes what fits without blocking. Unless isComplete, the caller must then pass
// data[consumedBytes:], even if that is empty, to write, which reports any error.
func (s *socket) tryWrite(data []byte) (consumedBytes int, isComplete bool) {
	if s.tls != nil {
		return s.tls.records.tryWrite(data, s.raw)
	}
	consumedBytes = s.raw.tryWrite(data)
	return consumedBytes, consumedBytes == len(data)
}

// write blocks until data, which is at most largeBufferBytes, is written.
func (s *socket) write(data []byte) error {
	if s.tls != nil {
		return s.tls.records.write(data)
	}
	_, err := s.conn.Write(data)
	return err
}

// readLoop passes received bytes to consume, which must not retain them, until either side fails. consume
// runs on an event loop after attachToLoop, and otherwise on the calling goroutine.
func (s *socket) readLoop(consume func(data []byte, receivedAt time.Time) error) error {
	conn := s.conn
	if s.tls != nil {
		conn, consume = s.tls.Conn, s.tls.records.wrapConsumer(consume)
		// The handshake may have read past the preface.
		if err := consume(nil, time.Now()); err != nil {
			return err
		}
	}
	if s.raw != nil {
		return s.raw.readLoop(consume)
	}
	idleBuffer, getArrivalTime := make([]byte, idleReadBytes), time.Now
	if timestamped, ok := conn.(interface{ ReceivedAt() time.Time }); ok {
		getArrivalTime = timestamped.ReceivedAt
	}
	readOnce := func(buffer []byte) (size int, err error) {
		size, err = conn.Read(buffer)
		if size > 0 {
			if consumeErr := consume(buffer[:size], getArrivalTime()); consumeErr != nil {
				return size, consumeErr
			}
		}
		return size, err
	}
	for {
		size, err := readOnce(idleBuffer)
		for err == nil && size >= idleReadBytes {
			buffer := acquireBuffer(largeBufferBytes)
			size, err = readOnce(buffer.bytes)
			releaseBuffer(buffer)
		}
		if err != nil {
			return err
		}
	}
}
