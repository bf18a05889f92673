package transport

import (
	"io"
	"net"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/kiwave/kvgate/internal/transport/eventloop"
)

// maxUnsentBytes keeps the backlog in user space, where a small frame can overtake a large message.
const maxUnsentBytes = 256 << 10

// rawSocket reads and writes a non-blocking TCP descriptor directly. It holds a read buffer only
// while data is available. Its system calls cannot block, so they bypass the scheduler's system call
// handoff, which would wake the runtime's monitor thread in a mostly idle process.
//
// The state of a call is in fields, and the callbacks are created once, so that I/O allocates nothing.
type rawSocket struct {
	// Exactly one of conn and loopConn is set, and controller is that one.
	conn       syscall.RawConn
	loopConn   *eventloop.Conn
	controller descriptorController

	writeCallback func(descriptor uintptr)
	writeData     []byte
	writtenBytes  int

	// delaysAcks is set by delayAcks.
	delaysAcks bool
	readBuffer *frameBuffer
	readErr    error
	vector     unix.Iovec
	request    unix.Msghdr
	control    timestampMessage
	clock      arrivalClock
}

type descriptorController interface {
	Control(use func(descriptor uintptr)) error
}

// timestampMessage is the layout of an SCM_TIMESTAMPNS control message.
type timestampMessage struct {
	header    unix.Cmsghdr
	timestamp unix.Timespec
}

// setDeadPeerTimeout applies to a listener, whose connections inherit it. Keepalive alone does not end a
// connection that has unacknowledged data.
func setDeadPeerTimeout(_, _ string, conn syscall.RawConn) error { return conn.Control(setUserTimeout) }

func setUserTimeout(descriptor uintptr) {
	_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(deadPeerTimeout.Milliseconds()))
}

func newRawSocket(conn net.Conn, timestamps bool) *rawSocket {
	now := time.Now()
	s := &rawSocket{clock: arrivalClock{previousRead: now, previousWallNanos: now.UnixNano()}}
	switch conn := conn.(type) {
	case *eventloop.Conn:
		s.loopConn, s.controller = conn, conn
	case *net.TCPConn:
		rawConn, err := conn.SyscallConn()
		if err != nil {
			return nil
		}
		s.conn, s.controller = rawConn, rawConn
	default:
		return nil
	}
	// The connection works without these options, so a kernel that lacks one is not an error.
	_ = s.controller.Control(func(descriptor uintptr) {
		setUserTimeout(descriptor)
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentBytes)
		if timestamps {
			_ = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1)
		}
	})
	s.writeCallback = s.writeDescriptor
	return s
}

// attachToLoop and leaveLoop accept a nil receiver.
func (s *rawSocket) attachToLoop() error {
	if s == nil || s.loopConn == nil {
		return nil
	}
	return s.loopConn.Attach()
}

func (s *rawSocket) leaveLoop() {
	if s != nil && s.loopConn != nil {
		s.loopConn.LeaveLoop()
	}
}

// delayAcks lets two messages within 40 ms share one TCP acknowledgement. Linux otherwise sends one for each read of a connection
// without responses, which doubles its packets. Only the consumer of readLoop may call it. It accepts a nil receiver.
func (s *rawSocket) delayAcks() {
	if s != nil {
		s.delaysAcks = true
	}
}

func (s *rawSocket) tryWrite(data []byte) int {
	s.writeData, s.writtenBytes = data, 0
	_ = s.controller.Control(s.writeCallback)
	s.writeData = nil
	return s.writtenBytes
}

func (s *rawSocket) writeDescriptor(descriptor uintptr) {
	size, _, errno := unix.RawSyscall6(unix.SYS_SENDTO, descriptor,
		uintptr(unsafe.Pointer(unsafe.SliceData(s.writeData))), uintptr(len(s.writeData)), unix.MSG_NOSIGNAL, 0, 0)
	if errno == 0 {
		s.writtenBytes = int(size)
	}
}

func (s *rawSocket) readLoop(consume func(data []byte, receivedAt time.Time) error) error {
	if s.loopConn != nil {
		readCallback := func(descriptor uintptr) { s.readDescriptor(descriptor) }
		return s.loopConn.Serve(func() (isFull bool, err error) {
			if err := s.loopConn.Control(readCallback); err != nil {
				return false, err
			}
			isFull = s.readBuffer != nil && s.readBuffer.size == len(s.readBuffer.bytes)
			return isFull, s.consumeRead(consume)
		})
	}
	readCallback := s.readDescriptor
	for {
		if err := s.conn.Read(readCallback); err != nil {
			return err
		}
		if err := s.consumeRead(consume); err != nil {
			return err
		}
	}
}

// consumeRead passes on the outcome of readDescriptor.
func (s *rawSocket) consumeRead(consume func(data []byte, receivedAt time.Time) error) error {
	buffer := s.readBuffer
	if buffer == nil {
		return s.readErr
	}
	s.readBuffer = nil
	defer releaseBuffer(buffer)
	receivedAt := s.getArrivalTime()
	if s.loopConn != nil {
		// The kernel's timestamp is that of the newest segment, which on a busy connection has hardly waited. The
		// frames of the read arrived between the first segment and that one.
		receivedAt = receivedAt.Add(-max(receivedAt.Sub(s.loopConn.GetReadyTime()), 0) / 2)
	}
	if buffer.size < len(buffer.bytes) {
		s.clock.markDrained()
	}
	return consume(buffer.bytes[:buffer.size], receivedAt)
}

// readDescriptor sets readBuffer or readErr, or returns false to wait for data.
func (s *rawSocket) readDescriptor(descriptor uintptr) bool {
	if s.delaysAcks {
		// The kernel reverts this whenever its timer sends an acknowledgement. A failure costs only packets.
		var isQuick int32
		_, _, _ = unix.RawSyscall6(unix.SYS_SETSOCKOPT, descriptor, unix.IPPROTO_TCP, unix.TCP_QUICKACK,
			uintptr(unsafe.Pointer(&isQuick)), unsafe.Sizeof(isQuick), 0)
	}
	buffer := acquireBuffer(largeBufferBytes)
	size, errno := s.receive(descriptor, buffer.bytes)
	for errno == unix.EINTR {
		size, errno = s.receive(descriptor, buffer.bytes)
	}
	switch {
	case errno == unix.EAGAIN:
		s.clock.markDrained()
	case errno != 0:
		s.readErr = os.NewSyscallError("recvmsg", errno)
	case size == 0:
		s.readErr = io.EOF
	default:
		buffer.size, s.readBuffer = size, buffer
		return true
	}
	releaseBuffer(buffer)
	return s.readErr != nil
}

func (s *rawSocket) receive(descriptor uintptr, buffer []byte) (int, syscall.Errno) {
	s.vector.Base = &buffer[0]
	s.vector.SetLen(len(buffer))
	s.control = timestampMessage{}
	s.request = unix.Msghdr{Iov: &s.vector, Iovlen: 1, Control: (*byte)(unsafe.Pointer(&s.control))}
	s.request.SetControllen(int(unsafe.Sizeof(s.control)))
	size, _, errno := unix.RawSyscall(unix.SYS_RECVMSG, descriptor, uintptr(unsafe.Pointer(&s.request)), 0)
	s.vector.Base = nil
	return int(size), errno
}

func (s *rawSocket) getArrivalTime() time.Time {
	now := time.Now()
	if s.control.header.Level != unix.SOL_SOCKET || s.control.header.Type != unix.SCM_TIMESTAMPNS {
		return now
	}
	return now.Add(-s.clock.measureDelay(now, now.UnixNano(), s.control.timestamp.Nano()))
}

// maxClockStep is the largest change of the wall clock, relative to the monotonic clock, that
// arrivalClock ignores.
const maxClockStep = time.Millisecond

// arrivalClock converts kernel timestamps, which use the wall clock, to delays. After a step of the
// wall clock it reports no delay until the data that was stamped before the step has been read.
type arrivalClock struct {
	previousRead      time.Time
	previousWallNanos int64
	stepped           bool
}

func (c *arrivalClock) markDrained() { c.stepped = false }

func (c *arrivalClock) measureDelay(now time.Time, wallNanos, timestampNanos int64) time.Duration {
	step := time.Duration(wallNanos-c.previousWallNanos) - now.Sub(c.previousRead)
	c.previousRead, c.previousWallNanos = now, wallNanos
	if c.stepped = c.stepped || step.Abs() > maxClockStep; c.stepped {
		return 0
	}
	return max(0, time.Duration(wallNanos-timestampNanos))
}
