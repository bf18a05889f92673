package eventloop

import (
	"errors"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// poller is the epoll instance of a Group, with its connections and loops.
//
// A loop waits on a notifier: an epoll instance in the runtime's poller that reports once, after it has been armed,
// that the connections' instance has events. So a waiting loop holds no thread, and no packet wakes a thread while
// every loop is busy. The waiter passes its role to the standby by arming the other notifier, which unlike a channel
// wakes no thread either.
//
// The descriptors are open while the poller has a connection. So controlDescriptor requires an open Conn, or mutex
// and !isClosed.
type poller struct {
	group    *Group
	instance epollInstance
	yielder  yielder

	mutex sync.Mutex
	// connections is indexed by descriptor, and has connectionCount elements that are not nil.
	connections     []*Conn
	connectionCount int
	loopCount       int
	// waiterNotifier is armed while hasWaiter is set, and standbyNotifier is not armed.
	waiterNotifier, standbyNotifier epollInstance
	// hasWaiter means that a loop waits on waiterNotifier, or is about to. It is false only while every loop is busy.
	hasWaiter, hasStandby bool
	// idleLoops wait to become the waiter. The last one is first, because its stack is in the cache.
	idleLoops []*loop
	lagMeter  lagMeter
	isClosed  bool
}

func newPoller(group *Group) (_ *poller, err error) {
	p := &poller{group: group, loopCount: 1}
	if p.lagMeter.marker, err = unix.Eventfd(0, unix.EFD_CLOEXEC); err != nil {
		return nil, os.NewSyscallError("eventfd", err)
	}
	if err := p.openInstances(); err != nil {
		p.closeDescriptors()
		return nil, err
	}
	go newLoop(p).run()
	return p, nil
}

func (p *poller) openInstances() (err error) {
	if p.instance, err = newEpollInstance(false); err != nil {
		return err
	}
	for _, notifier := range []*epollInstance{&p.waiterNotifier, &p.standbyNotifier} {
		if *notifier, err = newEpollInstance(true); err != nil {
			return err
		}
		if err := notifier.controlDescriptor(unix.EPOLL_CTL_ADD, p.instance.descriptor, unix.EPOLLONESHOT); err != nil {
			return err
		}
	}
	return p.controlDescriptor(unix.EPOLL_CTL_ADD, p.lagMeter.marker)
}

func (p *poller) closeDescriptors() {
	// Closing the nil file of an instance that was not opened only returns an error.
	_ = errors.Join(p.waiterNotifier.file.Close(), p.standbyNotifier.file.Close(), p.instance.file.Close(), unix.Close(p.lagMeter.marker))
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
	p := g.poller
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.connections = append(p.connections, make([]*Conn, max(descriptor+1-len(p.connections), 0))...)
	p.connections[descriptor] = conn
	p.connectionCount++
	return p, nil
}

// removeConnection ends the poller and its loops after the last connection.
func (p *poller) removeConnection(descriptor int) {
	// Closing alone would leave the socket in the epoll instance while a forked child holds a duplicate.
	_ = p.controlDescriptor(unix.EPOLL_CTL_DEL, descriptor)
	p.group.pollerMutex.Lock()
	defer p.group.pollerMutex.Unlock()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.connections[descriptor] = nil
	p.connectionCount--
	if p.connectionCount > 0 {
		return
	}
	p.group.poller, p.isClosed = nil, true
	for _, idle := range p.idleLoops {
		close(idle.appointed)
	}
	p.idleLoops = nil
	p.closeDescriptors()
}

// controlDescriptor adds, modifies or deletes a descriptor. Its events are edge-triggered, so that only one loop gets each.
func (p *poller) controlDescriptor(operation, descriptor int) error {
	return p.instance.controlDescriptor(operation, descriptor, unix.EPOLLIN|unix.EPOLLOUT|unix.EPOLLRDHUP|unix.EPOLLET)
}

// takeEvents appends the connections that l must read to l.ready. A waiter gives up its role.
func (p *poller) takeEvents(l *loop, events []unix.EpollEvent, isWaiter bool) {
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
	p.hasWaiter = p.hasWaiter && !isWaiter
	// A closed poller has no connection that could be ready.
	if len(l.ready) == 0 {
		return
	}
	if !p.hasWaiter {
		p.appointWaiterLocked()
	}
	if p.hasWaiter {
		p.lagMeter.lag = 0
	} else {
		p.lagMeter.startSampleIfDue(p, now)
	}
	l.readyAt = now.Add(-p.lagMeter.lag)
}

// appointWaiterLocked does nothing if all of the group's loops are busy.
func (p *poller) appointWaiterLocked() {
	switch last := len(p.idleLoops) - 1; {
	case p.hasStandby:
		p.waiterNotifier, p.standbyNotifier, p.hasStandby = p.standbyNotifier, p.waiterNotifier, false
		p.armNotifierLocked()
	case last >= 0:
		p.idleLoops[last].appointed <- p.armNotifierLocked()
		p.idleLoops = p.idleLoops[:last]
	case p.loopCount < p.group.maxLoopCount:
		p.loopCount++
		added, notifier := newLoop(p), p.armNotifierLocked()
		go func() {
			if added.awaitEvents(notifier) {
				added.run()
			}
		}()
	}
}

func (p *poller) armNotifierLocked() epollInstance {
	p.hasWaiter = true
	// Modifying allocates nothing in the kernel, so it cannot fail.
	_ = p.waiterNotifier.controlDescriptor(unix.EPOLL_CTL_MOD, p.instance.descriptor, unix.EPOLLIN|unix.EPOLLONESHOT)
	return p.waiterNotifier
}

// acquireNotifier blocks until the idle loop l is the waiter or the standby. It returns false once the poller is closed.
func (p *poller) acquireNotifier(l *loop) (notifier epollInstance, isOpen bool) {
	p.mutex.Lock()
	p.lagMeter.lag = 0
	isOpen, isIdle := !p.isClosed, false
	switch {
	case !isOpen:
	case !p.hasWaiter:
		notifier = p.armNotifierLocked()
	case !p.hasStandby:
		p.hasStandby, notifier = true, p.standbyNotifier
	default:
		p.idleLoops, isIdle = append(p.idleLoops, l), true
	}
	p.mutex.Unlock()
	if isIdle {
		notifier, isOpen = <-l.appointed
	}
	return notifier, isOpen
}
