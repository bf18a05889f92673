package eventloop

import (
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const endEvents = unix.EPOLLRDHUP | unix.EPOLLHUP | unix.EPOLLERR

// Conn is a TCP connection that can move from the runtime's poller to a loop. Until Attach it is an
// ordinary net.Conn, so a handshake can block on it. Afterwards Serve replaces Read, and deadlines
// have no effect.
type Conn struct {
	net.Conn
	group *Group
	raw   syscall.RawConn
	// closed is closed by Close, and writable signalled when a blocked Write can continue.
	closed, writable chan struct{}

	// mutex is held for reading during a system call on descriptor, none of which blocks.
	mutex sync.RWMutex
	// poller is nil until Attach. descriptor is valid from then until isClosed.
	poller     *poller
	descriptor int
	isClosed   bool

	// inputEventCount is not 0 from an event until the end of the read that it causes. The loop that raises
	// it from 0 makes that read.
	inputEventCount atomic.Int32
	// hasEnded means that the end of the stream or an error follows the data, and gets no event of its own.
	hasEnded       atomic.Bool
	isWriteBlocked atomic.Bool

	// handlerMutex is held while onReadable runs, and guards the remaining fields.
	handlerMutex sync.Mutex
	onReadable   func() (isFull bool, err error)
	handlerErr   chan error
	loop         *loop
}

// Wrap returns a *Conn for a TCP connection, and any other connection unchanged.
func (g *Group) Wrap(conn net.Conn) net.Conn {
	tcpConn, isTCP := conn.(*net.TCPConn)
	if g == nil || !isTCP {
		return conn
	}
	raw, err := tcpConn.SyscallConn()
	if err != nil {
		return conn
	}
	return &Conn{Conn: conn, group: g, raw: raw, closed: make(chan struct{}), writable: make(chan struct{}, 1)}
}

// Attach moves the connection to a loop. No Read or Write may be blocked meanwhile.
//
// The runtime's poller would wake a thread for every packet, and only closing a descriptor removes it from
// there. So the loop gets a duplicate.
func (c *Conn) Attach() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var descriptor int
	var err error
	if controlErr := c.raw.Control(func(original uintptr) { descriptor, err = unix.FcntlInt(original, unix.F_DUPFD_CLOEXEC, 0) }); controlErr != nil {
		return controlErr
	}
	if err != nil {
		return os.NewSyscallError("fcntl", err)
	}
	if c.poller, err = c.group.addConnection(descriptor, c); err != nil {
		_ = unix.Close(descriptor)
		return err
	}
	c.descriptor = descriptor
	_ = c.Conn.Close() // The duplicate keeps the socket open.
	return c.poller.controlDescriptor(unix.EPOLL_CTL_ADD, descriptor)
}

// Serve calls onReadable on a loop whenever the attached connection may have data, an error or the end of
// its stream to read. onReadable reads once, and reports whether it has filled its buffer. Serve returns the
// first error of onReadable, or net.ErrClosed after Close.
func (c *Conn) Serve(onReadable func() (isFull bool, err error)) (err error) {
	c.handlerMutex.Lock()
	c.onReadable, c.handlerErr = onReadable, make(chan error, 1)
	c.handlerMutex.Unlock()
	if err = c.requestEvent(); err == nil {
		select {
		case err = <-c.handlerErr:
		case <-c.closed:
			err = net.ErrClosed
		}
	}
	c.handlerMutex.Lock()
	defer c.handlerMutex.Unlock()
	c.onReadable = nil
	return err
}

// LeaveLoop lets the calling onReadable block. Another goroutine takes the loop, and the connection is not
// read until onReadable returns. Outside onReadable, the caller of Serve may call it to no effect.
func (c *Conn) LeaveLoop() {
	if c.loop != nil && !c.loop.hasLeft {
		c.loop.detachGoroutine()
	}
}

// GetReadyTime estimates when the connection became readable: it precedes the present by the loops' lag.
// Only onReadable may call it.
func (c *Conn) GetReadyTime() time.Time { return c.loop.readyAt }

// recordEvents reports whether the calling loop must call handleInput.
func (c *Conn) recordEvents(events uint32) bool {
	if events&(unix.EPOLLOUT|endEvents) != 0 && c.isWriteBlocked.Load() {
		select {
		case c.writable <- struct{}{}:
		default:
		}
	}
	if events&endEvents != 0 {
		c.hasEnded.Store(true)
	}
	return events&(unix.EPOLLIN|endEvents) != 0 && c.inputEventCount.Add(1) == 1
}

// handleInput reads once. If input may remain, the connection returns to the end of the epoll queue.
func (c *Conn) handleInput(l *loop) {
	c.handlerMutex.Lock()
	defer c.handlerMutex.Unlock()
	if c.onReadable == nil {
		c.inputEventCount.Store(0)
		return
	}
	eventCount := c.inputEventCount.Load()
	c.loop = l
	isFull, err := c.onReadable()
	c.loop = nil
	if hasNewEvent := c.inputEventCount.Swap(0) != eventCount; err == nil && (isFull || hasNewEvent || c.hasEnded.Load()) {
		err = c.requestEvent()
	}
	if err != nil {
		c.onReadable = nil
		c.handlerErr <- err
	}
}

// requestEvent makes epoll report the connection again if it is ready.
func (c *Conn) requestEvent() error {
	var err error
	if closeErr := c.Control(func(uintptr) { err = c.poller.controlDescriptor(unix.EPOLL_CTL_MOD, c.descriptor) }); closeErr != nil {
		return closeErr
	}
	return err
}

// Control calls use with the connection's non-blocking descriptor. use must not block.
func (c *Conn) Control(use func(descriptor uintptr)) error {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	switch {
	case c.poller == nil:
		return c.raw.Control(use)
	case c.isClosed:
		return net.ErrClosed
	}
	use(uintptr(c.descriptor))
	return nil
}

// Write blocks until the kernel has taken all of data. Only one goroutine at a time may call it.
func (c *Conn) Write(data []byte) (writtenBytes int, err error) {
	c.mutex.RLock()
	if c.poller == nil {
		c.mutex.RUnlock()
		return c.Conn.Write(data)
	}
	c.mutex.RUnlock()
	for writtenBytes < len(data) {
		var size int
		if closeErr := c.Control(func(descriptor uintptr) {
			size, err = unix.SendmsgN(int(descriptor), data[writtenBytes:], nil, nil, unix.MSG_NOSIGNAL)
		}); closeErr != nil {
			return writtenBytes, closeErr
		}
		switch err {
		case nil:
			writtenBytes += size
		case unix.EINTR:
		case unix.EAGAIN:
			if err := c.waitUntilWritable(); err != nil {
				return writtenBytes, err
			}
		default:
			return writtenBytes, os.NewSyscallError("sendmsg", err)
		}
	}
	return writtenBytes, nil
}

func (c *Conn) waitUntilWritable() error {
	c.isWriteBlocked.Store(true)
	defer c.isWriteBlocked.Store(false)
	if err := c.requestEvent(); err != nil {
		return err
	}
	select {
	case <-c.writable:
		return nil
	case <-c.closed:
		return net.ErrClosed
	}
}

// Close ends Serve and any Write. It does not wait for onReadable, which may call it.
func (c *Conn) Close() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed {
		return net.ErrClosed
	}
	c.isClosed = true
	close(c.closed)
	if c.poller == nil {
		return c.Conn.Close()
	}
	c.poller.removeConnection(c.descriptor)
	return unix.Close(c.descriptor)
}
