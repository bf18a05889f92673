package transport

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kiwave/kvgate/internal/fdlimit"
)

// Each stalled connection is opened again when the server closes it, and there are more than the port admits.
func TestRenewedStalledHandshakesAtFullPortLockNobodyOut(t *testing.T) {
	t.Run("one byte from the same host", func(t *testing.T) { checkRenewedHandshakes(t, "client", partialHello[:1], 24, 28) })
	t.Run("one byte", func(t *testing.T) { checkRenewedHandshakes(t, "stranger", partialHello[:1], 24, 28) })
	t.Run("one record", func(t *testing.T) { checkRenewedHandshakes(t, "stranger", partialHello, 24, 28) })
}

func checkRenewedHandshakes(t *testing.T, host string, input []byte, maxConnections, stalledCount int) {
	const slotCount, clientCount = 8, 20
	runSimulated(t, func(t *testing.T, f *fixture) {
		secured := newTLSFixture(t)
		listener, err := secured.wrapNetwork(f.network.Host("server")).Listen(serverAddress)
		requireError(t, err, nil)
		listener.(tlsListener).started.maxCount = slotCount
		serveListener(t, listener, echoPayload, ServerOptions{MaxConnections: maxConnections})
		f.client.Network = secured.wrapNetwork(f.client.Network)
		ctx, cancel := context.WithCancel(t.Context())
		var holders, clients sync.WaitGroup
		defer holders.Wait()
		defer cancel()
		for range stalledCount {
			holders.Go(func() {
				for ctx.Err() == nil {
					if conn, err := f.network.Host(host).Dial(ctx, serverAddress); err == nil {
						stopClose := context.AfterFunc(ctx, func() { _ = conn.Close() })
						_, _ = conn.Write(input)
						_, _ = io.Copy(io.Discard, conn)
						stopClose()
						_ = conn.Close()
					}
				}
			})
			time.Sleep(100 * time.Microsecond)
		}
		time.Sleep(maxHandshakeGracePeriod + 100*time.Millisecond)
		for range clientCount {
			time.Sleep(1300 * time.Microsecond)
			clients.Go(func() {
				if err := callEcho(t.Context(), f.newChannel(ChannelOptions{}), newPayload(1, 1)); err != nil {
					t.Errorf("a call on a new connection failed: %v", err)
				}
			})
		}
		clients.Wait()
	})
}

func TestBacklogOfHandshakesDelaysNoNewOneAndEnds(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		secured := newTLSFixture(t)
		listener, err := f.network.Host("server").Listen(serverAddress)
		requireError(t, err, nil)
		defer listener.Close()
		go serveTLSEcho(NewTLSListener(listener, secured.server, fdlimit.HTTPPort, newSlowHandshakeScheduler()))
		var backlog []net.Conn
		for range 1000 {
			backlog = append(backlog, f.sendUnauthenticated(partialHello))
		}
		time.Sleep(100 * time.Millisecond)
		startedAt := time.Now()
		requireError(t, tls.Client(f.sendUnauthenticated(nil), secured.client).Handshake(), nil)
		if duration := time.Since(startedAt); duration > 50*time.Millisecond {
			t.Errorf("the newest handshake took %s, expected at most 50ms", duration)
		}
		time.Sleep(maxHandshakeWait)
		if openCount := len(slices.DeleteFunc(backlog, isClosedByServer)); openCount < 500 || openCount > 550 {
			t.Errorf("open_count=%d, expected the 500 to 550 that have had a turn", openCount)
		}
	})
}

func TestHandshakesAreNotEvictedFasterThanTheyAreServed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool, slots := &newHandshakeLimiter(nil, fdlimit.HTTPPort, nil).started, make([]slot, 2*maxHandshakeCount)
		pool.failureRatio = 1
		var evictedCount atomic.Int32
		for index := range slots {
			own := &slots[index]
			go func() {
				// The second half gets no CPU, so it never waits for its peer.
				if pool.acquire(own, func() { evictedCount.Add(1); pool.release(own, false) }) && index < maxHandshakeCount {
					pool.startGracePeriod(own)
				}
			}()
			synctest.Wait()
		}
		if time.Sleep(maxHandshakeGracePeriod / 2); evictedCount.Load() != maxWorkingHandshakeCount {
			t.Errorf("evicted_count=%d, expected %d", evictedCount.Load(), maxWorkingHandshakeCount)
		}
		for index := range slots {
			pool.release(&slots[index], false)
		}
	})
}

func TestEarlierHealthChecksDoNotShortenTheGracePeriod(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool, slots := &newHandshakeLimiter(nil, fdlimit.HTTPPort, nil).started, make([]slot, maxHandshakeCount+1)
		for range 2 * maxHandshakeCount {
			var check slot
			pool.acquire(&check, nil)
			pool.release(&check, false)
		}
		time.Sleep(3 * time.Second)
		var evictedCount atomic.Int32
		for index := range slots {
			own := &slots[index]
			go func() {
				if pool.acquire(own, func() { evictedCount.Add(1); pool.release(own, false) }) {
					pool.startGracePeriod(own)
				}
			}()
			synctest.Wait()
		}
		if time.Sleep(maxHandshakeGracePeriod / 2); evictedCount.Load() != 0 {
			t.Errorf("evicted_count=%d within half of the grace period, expected 0", evictedCount.Load())
		}
		time.Sleep(maxHandshakeGracePeriod)
	})
}
