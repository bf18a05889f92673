package transport

import (
	"net"
	"time"
)

// idleReadBytes is the buffer that a connection without a rawSocket holds while it waits for data.
const idleReadBytes = 2 << 10

// socket is a connection, with the operating system's fast paths where they exist.
type socket struct {
	conn net.Conn
	// raw is nil unless the connection is TCP on Linux.
	raw *rawSocket
	// tls is nil unless conn is a TLSConn. raw then carries its records.
	tls *TLSConn
}

// newSocket wraps conn. With timestamps, readLoop reports when the kernel received the data.
func newSocket(conn net.Conn, timestamps bool) *socket {
	if secured, ok := conn.(*TLSConn); ok {
		return &socket{conn: conn, raw: newRawSocket(secured.Conn, timestamps), tls: secured}
	}
	return &socket{conn: conn, raw: newRawSocket(conn, timestamps)}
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

// writeAll is write, but tries the raw system call first. An ordinary one wakes the runtime's monitor
// thread, which then polls every 20 µs.
func (s *socket) writeAll(data []byte) error {
	if !s.supportsTryWrite() {
		return s.write(data)
	}
	consumedBytes, isComplete := s.tryWrite(data)
	if isComplete {
		return nil
	}
	return s.write(data[consumedBytes:])
}

// readLoop passes received bytes to consume, which must not retain them, until either side fails.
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
