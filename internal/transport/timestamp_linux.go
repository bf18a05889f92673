package transport

import (
	"io"
	"net"
	"os"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// AddTimestamps gives the TCP connections of listener a method ReceivedAt() time.Time, which returns
// when the kernel received the data of the last Read. It lets another protocol measure the wait in
// the socket buffer, as Call.ReceivedAt does. They also get RecordActivity and TryWrite. Neither TryWrite nor Read enters the scheduler.
func AddTimestamps(listener net.Listener) net.Listener { return timestampListener{listener} }

type timestampListener struct{ net.Listener }

func (l timestampListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if raw := newRawSocket(conn, true); raw != nil {
		wrapped := &timestampConn{TCPConn: conn.(*net.TCPConn), raw: raw, openedAt: time.Now()}
		wrapped.readCallback, wrapped.socket = wrapped.readDescriptor, raw.controller
		return wrapped, nil
	}
	return conn, err
}

// timestampConn allows one Read, and one Write or TryWrite, at a time. Its state is in fields, so that Read allocates nothing.
type timestampConn struct {
	*net.TCPConn
	activityTracker
	raw      *rawSocket
	openedAt time.Time
	// receivedAfter is the arrival time as an offset from openedAt.
	receivedAfter atomic.Int64

	readCallback func(descriptor uintptr) bool
	buffer       []byte
	size         int
	errno        unix.Errno
}

func (c *timestampConn) Read(buffer []byte) (int, error) {
	if len(buffer) == 0 {
		return 0, nil
	}
	c.buffer = buffer
	err := c.raw.conn.Read(c.readCallback)
	c.buffer = nil
	switch {
	case err != nil:
		return 0, err
	case c.errno != 0:
		return 0, &net.OpError{Op: "read", Net: "tcp", Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: os.NewSyscallError("recvmsg", c.errno)}
	case c.size == 0:
		return 0, io.EOF
	}
	c.receivedAfter.Store(int64(c.raw.getArrivalTime().Sub(c.openedAt)))
	return c.size, nil
}

func (c *timestampConn) readDescriptor(descriptor uintptr) bool {
	for c.errno = unix.EINTR; c.errno == unix.EINTR; {
		c.size, c.errno = c.raw.receive(descriptor, c.buffer)
	}
	if c.errno == unix.EAGAIN {
		c.raw.clock.markDrained()
	}
	return c.errno != unix.EAGAIN
}

// Write enters the scheduler only if the socket is full. That would wake the runtime's monitor thread, which costs as much as a short write.
func (c *timestampConn) Write(data []byte) (int, error) {
	writtenBytes := c.raw.tryWrite(data)
	if writtenBytes == len(data) {
		return writtenBytes, nil
	}
	size, err := c.TCPConn.Write(data[writtenBytes:])
	return writtenBytes + size, err
}

func (c *timestampConn) Close() error {
	defer c.stopTimer()
	return c.TCPConn.Close()
}

// TryWrite returns how many bytes of data the socket has taken without blocking. It reports no error.
func (c *timestampConn) TryWrite(data []byte) int { return c.raw.tryWrite(data) }

func (c *timestampConn) ReceivedAt() time.Time {
	return c.openedAt.Add(time.Duration(c.receivedAfter.Load()))
}
