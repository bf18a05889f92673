package transport

import (
	"crypto/tls"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/fdlimit"
	"github.com/kiwave/kvgate/internal/quota"
)

// newSlowHandshakeScheduler allows 125 handshakes a second.
func newSlowHandshakeScheduler() *quota.Scheduler {
	resource := quota.NewOverheadResource(handshakeCost, func(time.Time) time.Duration { return quota.MaxOverheadDelay })
	resource.IsNewestFirst = true
	return quota.NewScheduler(resource)
}

// startHandshakeFlood has floodCount connections of the host "flood" wait at a server that allows 125 handshakes a second.
func (f *fixture) startHandshakeFlood(secured *tlsFixture, maxOpenCount, floodCount int) (*hostQueue, []net.Conn) {
	base, err := f.network.Host("server").Listen(serverAddress)
	requireError(f.t, err, nil)
	listener := NewTLSListener(base, secured.server, fdlimit.HTTPPort, newSlowHandshakeScheduler()).(*streamListener)
	listener.maxOpenCount = maxOpenCount
	f.t.Cleanup(func() { _ = listener.Close() })
	go serveTLSEcho(listener)
	var flood []net.Conn
	for range floodCount {
		conn, err := f.network.Host("flood").Dial(f.t.Context(), serverAddress)
		requireError(f.t, err, nil)
		f.t.Cleanup(func() { _ = conn.Close() })
		_, _ = conn.Write(partialHello) // A full queue may have closed the connection.
		flood = append(flood, conn)
		time.Sleep(20 * time.Microsecond)
	}
	time.Sleep(10 * time.Millisecond)
	return listener.hostQueue, flood
}

func (q *hostQueue) getCounts() (queuedCount, openCount, hostCount int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.queuedCount, q.openCount, len(q.hosts)
}

func TestBacklogOfOneHostStaysOutsideThePortAndDelaysNoOtherHost(t *testing.T) {
	const floodCount = 2000
	for _, maxOpenCount := range []int{2 * floodCount, floodCount / 4} {
		runSimulated(t, func(t *testing.T, f *fixture) {
			secured := newTLSFixture(t)
			queue, flood := f.startHandshakeFlood(secured, maxOpenCount, floodCount)
			queuedCount, openCount, _ := queue.getCounts()
			if openCount-queuedCount > 2*maxDelayedPerHost || openCount != min(floodCount, maxOpenCount-1) {
				t.Errorf("queued_count=%d, open_count=%d, expected the queue to hold all but %d", queuedCount, openCount, 2*maxDelayedPerHost)
			}
			startedAt, conn := time.Now(), f.sendUnauthenticated(nil)
			requireError(t, tls.Client(conn, secured.client).Handshake(), nil)
			if duration := time.Since(startedAt); duration > 5*time.Millisecond {
				t.Errorf("another host's handshake took %s, expected at most 5ms", duration)
			}
			for _, conn := range append(flood, conn) {
				_ = conn.Close()
			}
			time.Sleep(2 * maxHandshakeWait)
			if queuedCount, openCount, hostCount := queue.getCounts(); queuedCount+openCount+hostCount > 0 {
				t.Errorf("queued_count=%d, open_count=%d, host_count=%d after every close, expected 0", queuedCount, openCount, hostCount)
			}
		})
	}
}

func TestClosedListenerClosesItsQueuedConnections(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		queue, flood := f.startHandshakeFlood(newTLSFixture(t), 1000, 500)
		queuedCount, _, _ := queue.getCounts()
		requireError(t, queue.Close(), nil)
		time.Sleep(5 * time.Millisecond)
		requireEqual(t, "open_count", len(slices.DeleteFunc(slices.Clone(flood), isClosedByServer)), len(flood)-queuedCount)
		requireEqual(t, "has_queued", queuedCount > 0, true)
		for _, conn := range flood {
			_ = conn.Close()
		}
		time.Sleep(maxHandshakeWait)
	})
}

func TestBinaryPortCountsTheEndOfEachConnection(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		secured := newTLSFixture(t)
		listener, err := secured.wrapNetwork(f.network.Host("server")).Listen(serverAddress)
		requireError(t, err, nil)
		serveListener(t, listener, echoPayload, ServerOptions{})
		f.client.Network = secured.wrapNetwork(f.client.Network)
		channel := f.newChannel(ChannelOptions{})
		requireError(t, callEcho(t.Context(), channel, newPayload(1, 1)), nil)
		f.sendUnauthenticated(nil)
		f.sendUnauthenticated(partialHello)
		channel.Close()
		time.Sleep(2 * prefaceTimeout)
		_, openCount, hostCount := listener.(tlsListener).getCounts()
		requireEqual(t, "open_count and host_count", openCount+hostCount, 0)
	})
}
