package transport

import (
	"container/list"
	"errors"
	"net"
	"sync"
	"time"
)

// maxAcceptDelay is how long connections may wait in the kernel's queue behind a full fairListener. While they
// wait for longer, it keeps receiving them and closes its overflow.
const maxAcceptDelay = DefaultDialTimeout / 3

// getSourceHost returns the peer's address without its port.
func getSourceHost(conn net.Conn) string {
	host, _, _ := net.SplitHostPort(conn.RemoteAddr().String()) // The addresses without a port share "".
	return host
}

// fairListener moves connections from the kernel's queue into one per source host, and Accept takes from those in
// turn. A full TLS port admits connections only as fast as it computes handshakes, so in the kernel's single queue
// every client would wait behind one host's flood.
type fairListener struct {
	net.Listener
	maxQueuedCount int
	measureDelay   func(net.Conn) time.Duration
	startReceiving func()

	mutex sync.Mutex
	// changed is signalled after each change of the fields below.
	changed *sync.Cond
	queues  map[string]*sourceQueue
	// turns has the values of queues, the next first.
	turns       list.List
	queuedCount int
	// acceptError waits for Accept, whose caller sets the rate of retries.
	acceptError error
	isClosed    bool
}

// sourceQueue has the connections of one host, oldest first. It is never empty.
type sourceQueue struct {
	host        string
	connections []net.Conn
	turn        *list.Element
}

func newFairListener(listener net.Listener, maxQueuedCount int) *fairListener {
	l := &fairListener{Listener: listener, maxQueuedCount: maxQueuedCount, measureDelay: measureAcceptDelay, queues: map[string]*sourceQueue{}}
	l.changed, l.startReceiving = sync.NewCond(&l.mutex), sync.OnceFunc(func() { go l.receiveConnections() })
	return l
}

func (l *fairListener) Accept() (net.Conn, error) {
	l.startReceiving()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for l.queuedCount == 0 && l.acceptError == nil && !l.isClosed {
		l.changed.Wait()
	}
	defer l.changed.Broadcast()
	switch {
	case l.queuedCount > 0:
		queue := l.turns.Front().Value.(*sourceQueue)
		l.turns.MoveToBack(queue.turn)
		conn := queue.connections[0]
		queue.connections[0] = nil
		l.shortenLocked(queue, queue.connections[1:])
		return conn, nil
	case l.isClosed:
		return nil, net.ErrClosed
	default:
		err := l.acceptError
		l.acceptError = nil
		return nil, err
	}
}

// Close also closes the queued connections, as the kernel does with its own.
func (l *fairListener) Close() error {
	l.closeQueues()
	return l.Listener.Close()
}

func (l *fairListener) closeQueues() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isClosed = true
	for _, queue := range l.queues {
		for _, conn := range queue.connections {
			_ = conn.Close()
		}
		l.shortenLocked(queue, nil)
	}
	l.changed.Broadcast()
}

func (l *fairListener) receiveConnections() {
	for isDelayed := false; l.waitUntilReceiving(isDelayed); {
		conn, err := l.Listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			l.closeQueues()
		}
		isDelayed = err == nil && l.measureDelay(conn) > maxAcceptDelay
		if dropped := l.addConnection(conn, err); dropped != nil {
			_ = dropped.Close()
		}
	}
}

// waitUntilReceiving returns true once a connection may leave the kernel's queue, or false after Close.
func (l *fairListener) waitUntilReceiving(isDelayed bool) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for !l.isClosed && (l.acceptError != nil || l.queuedCount >= l.maxQueuedCount && !isDelayed) {
		l.changed.Wait()
	}
	return !l.isClosed
}

// addConnection takes the results of an Accept, and returns the connection to close, if any. That is the newest
// of the longest queue.
func (l *fairListener) addConnection(conn net.Conn, err error) (dropped net.Conn) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	defer l.changed.Broadcast()
	if l.acceptError = err; err != nil {
		return nil
	}
	if l.isClosed {
		return conn
	}
	host := getSourceHost(conn)
	queue := l.queues[host]
	if queue == nil {
		queue = &sourceQueue{host: host}
		l.queues[host], queue.turn = queue, l.turns.PushBack(queue)
	}
	queue.connections = append(queue.connections, conn)
	if l.queuedCount++; l.queuedCount <= l.maxQueuedCount {
		return nil
	}
	for turn := l.turns.Front(); turn != nil; turn = turn.Next() {
		if other := turn.Value.(*sourceQueue); len(other.connections) > len(queue.connections) {
			queue = other
		}
	}
	lastIndex := len(queue.connections) - 1
	dropped, queue.connections[lastIndex] = queue.connections[lastIndex], nil
	l.shortenLocked(queue, queue.connections[:lastIndex])
	return dropped
}

func (l *fairListener) shortenLocked(queue *sourceQueue, remaining []net.Conn) {
	l.queuedCount -= len(queue.connections) - len(remaining)
	if queue.connections = remaining; len(remaining) == 0 {
		l.turns.Remove(queue.turn)
		delete(l.queues, queue.host)
	}
}
