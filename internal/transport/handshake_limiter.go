package transport

import (
	"container/list"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// maxHandshakeCount bounds the connections of one listener that have sent data and have not authenticated. Each
	// can hold about 100 KiB.
	maxHandshakeCount = 512
	// maxQueuedHandshakeCount bounds those that wait for a slot, with about 10 KiB each.
	maxQueuedHandshakeCount = 4096
	// handshakeGracePeriod is how long a connection keeps its slot while others wait.
	handshakeGracePeriod = 500 * time.Millisecond
	// maxBufferedCiphertextBytes is how much a peer may send that yields no plaintext. It holds a real handshake
	// and the largest record. Package tls alone buffers a message of up to 256 KiB, also after the handshake.
	maxBufferedCiphertextBytes = 24 << 10
)

var errHandshakeTooLarge = fmt.Errorf("the TLS handshake exceeds the limit of %d bytes", maxBufferedCiphertextBytes)

// handshakeLimiter bounds the memory of one listener's unauthenticated connections. A free slot goes to the newest
// waiting connection, so a queue of hostile ones delays a real client by at most handshakeGracePeriod.
// The zero value is valid.
type handshakeLimiter struct {
	mutex sync.Mutex
	// active and queued have values of type *handshakeGuard, oldest first.
	active, queued list.List
}

// handshakeGuard is one accepted connection's use of a handshakeLimiter. A nil guard limits nothing.
type handshakeGuard struct {
	limiter *handshakeLimiter
	// needsNoSlot is set once the connection has a slot, has authenticated or is closed.
	needsNoSlot atomic.Bool
	// bufferedBytes counts the ciphertext since the last plaintext. Only the reader uses it.
	bufferedBytes int

	// limiter.mutex guards the remaining fields. element belongs to owner, or both are nil.
	owner       *list.List
	element     *list.Element
	socket      net.Conn
	activatedAt time.Time
	// dequeued is closed when the guard leaves limiter.queued.
	dequeued chan struct{}
	timer    *time.Timer
}

// readCiphertext is socket.Read within the limits. It does not pass on the first bytes until it has a slot.
func (g *handshakeGuard) readCiphertext(socket net.Conn, buffer []byte) (int, error) {
	if err := g.checkBuffered(); err != nil {
		return 0, err
	}
	size, err := socket.Read(buffer)
	if g.recordCiphertext(size); g != nil && size > 0 && !g.needsNoSlot.Load() && !g.waitForSlot(socket) {
		return 0, net.ErrClosed
	}
	return size, err
}

// checkBuffered precedes each read of ciphertext, and recordCiphertext follows it.
func (g *handshakeGuard) checkBuffered() error {
	if g != nil && g.bufferedBytes >= maxBufferedCiphertextBytes {
		return errHandshakeTooLarge
	}
	return nil
}

func (g *handshakeGuard) recordCiphertext(sizeBytes int) {
	if g != nil {
		g.bufferedBytes += sizeBytes
	}
}

// recordPlaintext follows each read that has returned plaintext.
func (g *handshakeGuard) recordPlaintext() {
	if g != nil {
		g.bufferedBytes = 0
	}
}

// waitForSlot returns false if the connection was closed or dropped from the queue.
func (g *handshakeGuard) waitForSlot(socket net.Conn) bool {
	l := g.limiter
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if g.needsNoSlot.Swap(true) {
		return true
	}
	if l.queued.Len() >= maxQueuedHandshakeCount {
		l.queued.Front().Value.(*handshakeGuard).removeLocked()
	}
	dequeued := make(chan struct{})
	g.socket, g.dequeued, g.owner, g.element = socket, dequeued, &l.queued, l.queued.PushBack(g)
	if l.assignSlotsLocked(); g.owner == &l.queued {
		l.mutex.Unlock()
		select {
		case <-dequeued:
		case <-time.After(prefaceTimeout):
		}
		l.mutex.Lock()
	}
	return g.owner == &l.active
}

// releaseSlot follows the connection's authentication or its end. It may be repeated.
func (g *handshakeGuard) releaseSlot() {
	if g == nil {
		return
	}
	g.limiter.mutex.Lock()
	defer g.limiter.mutex.Unlock()
	g.needsNoSlot.Store(true)
	g.removeLocked()
	g.limiter.assignSlotsLocked()
}

func (g *handshakeGuard) removeLocked() {
	if g.owner == nil {
		return
	}
	if g.owner.Remove(g.element); g.owner == &g.limiter.queued {
		close(g.dequeued)
	}
	stopTimer(g.timer)
	g.owner, g.element, g.dequeued, g.timer = nil, nil, nil, nil
}

// assignSlotsLocked serves the queue with the free slots, and with those of the connections past their grace period.
func (l *handshakeLimiter) assignSlotsLocked() {
	for l.queued.Len() > 0 {
		if l.active.Len() >= maxHandshakeCount {
			oldest := l.active.Front().Value.(*handshakeGuard)
			if time.Since(oldest.activatedAt) < handshakeGracePeriod {
				return
			}
			oldest.removeLocked()
			// Close waits for the socket's reader, which must not delay the other handshakes.
			go oldest.socket.Close()
		}
		newest := l.queued.Back().Value.(*handshakeGuard)
		newest.removeLocked()
		newest.owner, newest.element, newest.activatedAt = &l.active, l.active.PushBack(newest), time.Now()
		newest.timer = time.AfterFunc(handshakeGracePeriod, l.assignSlots)
	}
}

func (l *handshakeLimiter) assignSlots() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.assignSlotsLocked()
}
