package eventloop

import (
	"errors"
	"os"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// poller is the epoll instance of a Group, with its connections and loops. The instance is itself in the
// runtime's poller, so a loop that waits for it holds no thread. No system call on it can block.
type poller struct {
	group *Group
	file  *os.File
	raw   syscall.RawConn

	mutex       sync.Mutex
	connections map[int32]*Conn
	loopCount   int
	// waiter is the loop that waits for events, or is about to. It is nil only while every loop is busy.
	waiter *loop
	// idleLoops wait to become the waiter. The last one is first, because its stack is in the cache.
	idleLoops []*loop
	lagMeter  lagMeter
	isClosed  bool
}

func newPoller(group *Group) (*poller, error) {
	descriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	// Only a non-blocking descriptor is added to the runtime's poller.
	if err := unix.SetNonblock(descriptor, true); err != nil {
		_ = unix.Close(descriptor)
		return nil, os.NewSyscallError("fcntl", err)
	}
	p := &poller{group: group, file: os.NewFile(uintptr(descriptor), "epoll"), connections: map[int32]*Conn{}}
	p.raw, _ = p.file.SyscallConn() // It fails only for a nil file.
	if p.lagMeter.marker, err = unix.Eventfd(0, unix.EFD_CLOEXEC); err != nil {
		return nil, errors.Join(os.NewSyscallError("eventfd", err), p.file.Close())
	}
	if err := p.control(unix.EPOLL_CTL_ADD, p.lagMeter.marker); err != nil {
		return nil, errors.Join(err, p.closeDescriptors())
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.appointWaiterLocked()
	return p, nil
}

func (p *poller) closeDescriptors() error {
	return errors.Join(p.file.Close(), unix.Close(p.lagMeter.marker))
}

// addConnection starts the poller at the group's first connection.
func (g *Group) addConnection(descriptor int, conn *Conn) (_ *poller, err error) {
	g.pollerMutex.Lock()
	defer g.pollerMutex.Unlock()
	if g.poller == nil {
		if g.poller, err = newPoller(g); err != nil {
			return nil, err
		}
	}
	g.poller.mutex.Lock()
	defer g.poller.mutex.Unlock()
	g.poller.connections[int32(descriptor)] = conn
	return g.poller, nil
}

// removeConnection ends the poller and its loops after the last connection.
func (p *poller) removeConnection(descriptor int) {
	// Closing alone would leave the socket in the epoll instance while a forked child holds a duplicate.
	_ = p.control(unix.EPOLL_CTL_DEL, descriptor)
	p.group.pollerMutex.Lock()
	defer p.group.pollerMutex.Unlock()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if delete(p.connections, int32(descriptor)); len(p.connections) > 0 {
		return
	}
	p.group.poller, p.isClosed = nil, true
	for _, idle := range p.idleLoops {
		close(idle.appointed)
	}
	p.idleLoops = nil
	_ = p.closeDescriptors()
}

// control adds, modifies or deletes a descriptor. Its events are edge-triggered, so that only one loop gets
// each. Adding or modifying it causes an event if it is ready.
func (p *poller) control(operation, descriptor int) error {
	var errno syscall.Errno
	if err := p.raw.Control(func(instance uintptr) {
		event := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLOUT | unix.EPOLLRDHUP | unix.EPOLLET, Fd: int32(descriptor)}
		_, _, errno = unix.RawSyscall6(unix.SYS_EPOLL_CTL, instance, uintptr(operation), uintptr(descriptor), uintptr(unsafe.Pointer(&event)), 0, 0)
	}); err != nil || errno == 0 {
		return err
	}
	return os.NewSyscallError("epoll_ctl", errno)
}

// takeEvents appends the connections that l must read to l.ready, and finds another waiter.
func (p *poller) takeEvents(l *loop, events []unix.EpollEvent) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := time.Now()
	for _, event := range events {
		if int(event.Fd) == p.lagMeter.marker {
			p.lagMeter.finishSample(now)
		} else if conn := p.connections[event.Fd]; conn != nil && conn.recordEvents(event.Events) {
			l.ready = append(l.ready, conn)
		}
	}
	if p.waiter == l && len(l.ready) > 0 {
		p.waiter = nil
		p.appointWaiterLocked()
	}
	if p.waiter == nil {
		p.lagMeter.startSampleIfDue(p, now)
	} else {
		p.lagMeter.lag = 0
	}
	l.readyAt = now.Add(-p.lagMeter.lag)
}

// appointWaiterLocked does nothing if all of the group's loops are busy.
func (p *poller) appointWaiterLocked() {
	if last := len(p.idleLoops) - 1; last >= 0 {
		p.waiter, p.idleLoops = p.idleLoops[last], p.idleLoops[:last]
		p.waiter.appointed <- struct{}{}
	} else if p.loopCount < p.group.maxLoopCount {
		p.loopCount++
		p.waiter = newLoop(p)
		go p.waiter.run()
	}
}

// becomeWaiter blocks until l is the waiter. It returns false once the poller is closed.
func (p *poller) becomeWaiter(l *loop) bool {
	p.mutex.Lock()
	p.lagMeter.lag = 0
	if p.waiter == nil || p.waiter == l || p.isClosed {
		defer p.mutex.Unlock()
		p.waiter = l
		return !p.isClosed
	}
	p.idleLoops = append(p.idleLoops, l)
	p.mutex.Unlock()
	_, isAppointed := <-l.appointed
	return isAppointed
}
