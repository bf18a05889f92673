package transport

import (
	"container/list"
	"errors"
	"net"
	"sync"
	"time"
)

const (
	// A remote host has a backlog while maxDelayedPerHost of its connections wait for the server: for their first read, a turn or a slot.
	maxDelayedPerHost = 64
	// maxQueuedCount bounds the memory of a hostQueue, which is about 1 KiB for each connection.
	maxQueuedCount = 8192
)

// A hostQueue moves a TLS port's connections out of the kernel's queue, in which one host's flood would delay every other host.
// acceptNext serves the hosts without a backlog in turn. Until then a connection has no goroutine, buffer or slot of the port.
type hostQueue struct {
	net.Listener
	// maxOpenCount is the port's share of the file descriptors.
	maxOpenCount int
	start        func()

	mutex   sync.Mutex
	changed sync.Cond
	hosts   map[string]*remoteHost
	// The lists have the hosts with queued connections, as *remoteHost.
	ready, backlogged list.List
	// openCount includes queuedCount.
	queuedCount, openCount int
	// acceptErr is an error of the listener that acceptNext has not returned yet.
	acceptErr error
	isClosed  bool
}

type remoteHost struct {
	name string
	// queued has values of type *queuedConn, the next one first.
	queued       list.List
	delayedCount int
	// hasVacancy lets one connection replace a handshake that has started. A backlog can be far above maxDelayedPerHost, because
	// a connection is not delayed until its first record arrives, and the newest connection must not wait for all of that.
	hasVacancy bool
	// element belongs to owner, or both are nil.
	owner   *list.List
	element *list.Element
}

type queuedConn struct {
	conn     net.Conn
	host     *remoteHost
	queuedAt time.Time
	expiry   *time.Timer
	// element is nil once the connection has left the queue.
	element *list.Element
}

func newHostQueue(listener net.Listener, maxOpenCount int) *hostQueue {
	q := &hostQueue{Listener: listener, maxOpenCount: maxOpenCount, hosts: map[string]*remoteHost{}}
	q.changed.L = &q.mutex
	q.start = sync.OnceFunc(func() { go q.drainListener() })
	return q
}

func (q *hostQueue) drainListener() {
	for isOpen := true; isOpen; {
		isOpen = q.addConnection(q.Accept())
	}
}

// addConnection returns once the queue has room, or false once it is closed. A queue that is full, or whose listener fails, closes
// connections of the hosts with a backlog, and otherwise leaves further ones in the kernel.
func (q *hostQueue) addConnection(conn net.Conn, err error) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.acceptErr = err; err == nil {
		q.pushLocked(conn)
	}
	q.isClosed = q.isClosed || errors.Is(err, net.ErrClosed)
	q.changed.Broadcast()
	for q.isClosed || q.acceptErr != nil || q.queuedCount > 0 && q.openCount >= q.maxOpenCount || q.queuedCount >= maxQueuedCount {
		if q.tryDropLocked() {
			continue
		}
		if q.isClosed {
			return false
		}
		q.changed.Wait()
	}
	return true
}

// pushLocked keeps the order of arrival, so that connections which are renewed at a full port cannot overtake a real client.
// In a backlog the newest goes first, as in the scheduler of the handshakes. Its count dips after each round of turns.
func (q *hostQueue) pushLocked(conn net.Conn) {
	name, _, _ := net.SplitHostPort(conn.RemoteAddr().String()) // The addresses without a port share "".
	host := q.openHostLocked(name)
	queued := &queuedConn{conn: conn, host: host, queuedAt: time.Now()}
	if queued.element = host.queued.PushBack(queued); host.delayedCount >= maxDelayedPerHost/2 {
		host.queued.MoveToFront(queued.element)
	}
	queued.expiry = time.AfterFunc(maxHandshakeWait, func() {
		q.mutex.Lock()
		defer q.mutex.Unlock()
		if queued.element != nil {
			q.dropLocked(queued)
		}
	})
	q.queuedCount++
	q.openCount++
	q.updateHostLocked(host)
}

// tryDropLocked closes the last connection of a host with a backlog, or after Close of any host, and reports whether it has.
func (q *hostQueue) tryDropLocked() bool {
	element := q.backlogged.Front()
	if element == nil && q.isClosed {
		element = q.ready.Front()
	}
	if element == nil {
		return false
	}
	host := element.Value.(*remoteHost)
	host.owner.MoveToBack(element)
	q.dropLocked(host.queued.Back().Value.(*queuedConn))
	return true
}

func (q *hostQueue) dropLocked(queued *queuedConn) {
	q.removeLocked(queued)
	q.openCount--
	_ = queued.conn.Close()
}

func (q *hostQueue) removeLocked(queued *queuedConn) {
	queued.expiry.Stop()
	queued.host.queued.Remove(queued.element)
	queued.element = nil
	q.queuedCount--
	q.updateHostLocked(queued.host)
}

func (q *hostQueue) openHostLocked(name string) *remoteHost {
	if q.hosts[name] == nil {
		q.hosts[name] = &remoteHost{name: name}
	}
	return q.hosts[name]
}

// updateHostLocked moves host to the list that its state requires, and forgets it once it has no state.
func (q *hostQueue) updateHostLocked(host *remoteHost) {
	owner := &q.ready
	if host.queued.Len() == 0 {
		owner = nil
	} else if host.delayedCount >= maxDelayedPerHost && !host.hasVacancy {
		owner = &q.backlogged
	}
	if host.owner != owner {
		if host.owner != nil {
			host.owner.Remove(host.element)
		}
		if host.owner, host.element = owner, nil; owner != nil {
			host.element = owner.PushBack(host)
		}
	}
	if owner == nil && host.delayedCount == 0 {
		delete(q.hosts, host.name)
	}
	q.changed.Broadcast()
}

// countDelayed adds delta to the connections of a host that wait for the server. hasStarted means that one has got its slot.
func (q *hostQueue) countDelayed(name string, delta int, hasStarted bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	host := q.openHostLocked(name)
	host.delayedCount += delta
	host.hasVacancy = host.hasVacancy || hasStarted
	q.updateHostLocked(host)
}

// acceptNext replaces Accept. The connection counts as delayed, and recordClose must follow its end.
func (q *hostQueue) acceptNext() (*queuedConn, error) {
	q.start()
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for ; !q.isClosed; q.changed.Wait() {
		if element := q.ready.Front(); element != nil {
			queued := element.Value.(*remoteHost).queued.Front().Value.(*queuedConn)
			q.ready.MoveToBack(element)
			queued.host.delayedCount++
			queued.host.hasVacancy = false
			q.removeLocked(queued)
			return queued, nil
		}
		if err := q.acceptErr; err != nil {
			q.acceptErr = nil
			q.changed.Broadcast()
			return nil, err
		}
	}
	return nil, net.ErrClosed
}

func (q *hostQueue) recordClose() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.openCount--
}

// Close also closes the queued connections, as the kernel does with its own.
func (q *hostQueue) Close() error {
	q.mutex.Lock()
	q.isClosed = true
	for q.queuedCount > 0 {
		q.tryDropLocked()
	}
	q.changed.Broadcast()
	q.mutex.Unlock()
	return q.Listener.Close()
}
