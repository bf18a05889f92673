package transport

import (
	"context"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kiwave/kvgate/internal/fdlimit"
	"github.com/kiwave/kvgate/internal/quota"
	"github.com/kiwave/kvgate/internal/transport/tlsrecord"
)

const (
	// handshakeCost is the CPU time of a handshake, in microseconds.
	handshakeCost = 500
	// maxHandshakeWait bounds the backlog of a burst. One idle CPU serves the handshakes of a full port in that time.
	maxHandshakeWait = 5 * time.Second
	// firstRecordTimeout is how long after its first read a connection without a complete record stops delaying its host.
	firstRecordTimeout = time.Millisecond
	// maxHandshakeCount bounds the connections of one listener that are in their handshake. On the binary port, that includes the token.
	maxHandshakeCount = 512
	// maxWorkingHandshakeCount is slotPool.maxWorkingCount for them.
	maxWorkingHandshakeCount = 8
	// maxLargeHandshakeCount bounds those that have sent over largeHandshakeBytes and have not authenticated. A parsed
	// ClientHello can take 10 times its size.
	maxLargeHandshakeCount = 64
	largeHandshakeBytes    = 4 << 10
	// maxBufferedCiphertextBytes is how much a peer may send that yields no plaintext. It holds a real handshake
	// and the largest record. Package tls alone buffers a message of up to 256 KiB.
	maxBufferedCiphertextBytes = 24 << 10
)

var errHandshakeTooLarge = fmt.Errorf("the TLS handshake exceeds the limit of %d bytes", maxBufferedCiphertextBytes)

// handshakeLimiter bounds the CPU time and the memory of one listener's unauthenticated connections. The remote
// hosts take turns in scheduler, and a connection that gets none within maxHandshakeWait is closed.
type handshakeLimiter struct {
	*hostQueue
	scheduler      *quota.Scheduler
	started, large slotPool
}

func newHandshakeLimiter(listener net.Listener, share fdlimit.Share, scheduler *quota.Scheduler) *handshakeLimiter {
	if scheduler == nil {
		scheduler = quota.NewConnectionScheduler(0, nil)
	}
	return &handshakeLimiter{
		hostQueue: newHostQueue(listener, share.GetUncappedCount()),
		scheduler: scheduler,
		started:   slotPool{maxCount: maxHandshakeCount, maxWorkingCount: maxWorkingHandshakeCount},
		large:     slotPool{maxCount: maxLargeHandshakeCount},
	}
}

// acceptGuarded replaces Accept.
func (l *handshakeLimiter) acceptGuarded() (net.Conn, *handshakeGuard, error) {
	queued, err := l.acceptNext()
	if err != nil {
		return nil, nil, err
	}
	g := &handshakeGuard{limiter: l, maxWait: maxHandshakeWait - time.Since(queued.queuedAt)}
	g.started.host, g.large.host = queued.host.name, queued.host.name
	g.endFirstDelay = sync.OnceFunc(func() { l.countDelayed(g.started.host, -1, false) })
	g.ctx, g.cancel = context.WithCancel(context.Background())
	return queued.conn, g, nil
}

// handshakeGuard is one accepted connection's use of a handshakeLimiter. A nil guard limits nothing.
type handshakeGuard struct {
	limiter        *handshakeLimiter
	started, large slot
	// endFirstDelay ends the delay with which the hostQueue has passed the connection on. It may be repeated.
	endFirstDelay func()
	hasRead       bool
	// maxWait is what the hostQueue has left of maxHandshakeWait.
	maxWait time.Duration
	// isReleased is set once the connection has authenticated or is closed.
	isReleased, isClosed atomic.Bool
	// ctx ends then too.
	ctx    context.Context
	cancel context.CancelFunc
	// header is that of the first record. hasStarted is set once the connection has had its turn.
	header     [tlsrecord.HeaderBytes]byte
	hasStarted bool
	// receivedBytes counts the ciphertext until isReleased, and bufferedBytes that since the last plaintext. Only the reader uses them.
	receivedBytes, bufferedBytes int
}

// readCiphertext is socket.Read within the limits. It passes on no bytes before it has the slots for them.
func (g *handshakeGuard) readCiphertext(socket net.Conn, buffer []byte) (int, error) {
	if err := g.checkBuffered(); err != nil {
		return 0, err
	}
	if g != nil && !g.hasRead {
		g.hasRead = true
		time.AfterFunc(firstRecordTimeout, g.endFirstDelay)
	}
	g.startGracePeriod()
	size, err := socket.Read(buffer)
	if g.recordCiphertext(size); g != nil && size > 0 && !g.isReleased.Load() && !g.acquireSlots(socket, buffer[:size]) {
		return 0, net.ErrClosed
	}
	return size, err
}

// startGracePeriod precedes each wait for the peer.
func (g *handshakeGuard) startGracePeriod() {
	if g != nil && g.hasStarted && !g.isReleased.Load() {
		g.limiter.started.startGracePeriod(&g.started)
		g.limiter.large.startGracePeriod(&g.large)
	}
}

func (g *handshakeGuard) acquireSlots(socket net.Conn, received []byte) bool {
	previousBytes := g.receivedBytes
	g.receivedBytes += len(received)
	copy(g.header[min(previousBytes, tlsrecord.HeaderBytes):], received)
	if !g.hasStarted {
		// Until the first record is complete, an ordinary one costs only its buffer.
		recordBytes := tlsrecord.MeasureRecord(g.header[:])
		if g.receivedBytes < recordBytes && recordBytes <= largeHandshakeBytes {
			return true
		}
		if g.hasStarted = g.waitToStart(socket); !g.hasStarted {
			return false
		}
	}
	return previousBytes > largeHandshakeBytes || g.receivedBytes <= largeHandshakeBytes ||
		g.limiter.large.acquire(&g.large, func() { _ = socket.Close() })
}

// waitToStart reports whether the connection has got its turn and its started slot.
func (g *handshakeGuard) waitToStart(socket net.Conn) (hasStarted bool) {
	host := g.started.host
	g.limiter.countDelayed(host, 1, false)
	g.endFirstDelay()
	defer func() { g.limiter.countDelayed(host, -1, hasStarted) }()
	isTurn, _ := g.limiter.scheduler.Wait(g.ctx, quota.Work{Tenant: host, Cost: handshakeCost, MaxWait: g.maxWait})
	return isTurn && g.limiter.started.acquire(&g.started, func() {
		_ = socket.Close()
		// The reader may be in the other queue, where it would not notice.
		g.limiter.large.release(&g.large, false)
	})
}

// getDelayEnd implements the GetDelayEnd that package connlimit asks for.
func (g *handshakeGuard) getDelayEnd() time.Time {
	started, large := g.limiter.started.getDelayEnd(&g.started), g.limiter.large.getDelayEnd(&g.large)
	if large.After(started) {
		return large
	}
	return started
}

// finishHandshake frees the started slot, since a pool may open a connection long before its first request. The large
// slot stays in use, because the connection keeps the state of its handshake.
func (g *handshakeGuard) finishHandshake() { g.limiter.started.free(&g.started) }

// releaseSlots follows the connection's authentication or its end. It may be repeated.
func (g *handshakeGuard) releaseSlots(isAuthenticated bool) {
	if g != nil && !g.isReleased.Swap(true) {
		g.cancel()
		g.limiter.large.release(&g.large, isAuthenticated)
		g.limiter.started.release(&g.started, isAuthenticated)
	}
}

// recordClose follows the connection's end. It may be repeated.
func (g *handshakeGuard) recordClose() {
	if g != nil && !g.isClosed.Swap(true) {
		g.endFirstDelay()
		g.releaseSlots(false)
		g.limiter.recordClose()
	}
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
