package transport

import (
	"fmt"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func (f *fixture) dialFromHost(host string, count int) (connections []net.Conn) {
	for range count {
		conn, err := f.network.Host(host).Dial(f.t.Context(), serverAddress)
		requireError(f.t, err, nil)
		f.t.Cleanup(func() { _ = conn.Close() })
		connections = append(connections, conn)
	}
	time.Sleep(10 * time.Millisecond)
	return connections
}

func TestAcceptQueueServesHostsInTurn(t *testing.T) {
	for _, test := range []struct {
		delay               time.Duration
		floodCount          int
		expectedClosedCount int
		expectedOrder       string
	}{
		{0, 2, 0, "flood client flood"},
		// A burst waits in the kernel, and loses no connection.
		{0, 6, 0, "flood flood flood flood client flood flood"},
		{2 * maxAcceptDelay, 20, 17, "flood client flood flood"},
	} {
		runSimulated(t, func(t *testing.T, f *fixture) {
			base, err := f.network.Host("server").Listen(serverAddress)
			requireError(t, err, nil)
			listener := newFairListener(base, 4)
			defer listener.Close()
			listener.measureDelay = func(net.Conn) time.Duration { return test.delay }
			listener.startReceiving()
			flood := f.dialFromHost("flood", test.floodCount)
			f.dialFromHost("client", 1)
			closedCount := 0
			for _, conn := range flood {
				if isClosedByServer(conn) {
					closedCount++
				}
			}
			requireEqual(t, "closed_count", closedCount, test.expectedClosedCount)
			var hosts []string
			for range test.floodCount + 1 - closedCount {
				conn, err := listener.Accept()
				requireError(t, err, nil)
				hosts = append(hosts, getSourceHost(conn))
				requireError(t, conn.Close(), nil)
				synctest.Wait()
			}
			requireEqual(t, "order", strings.Join(hosts, " "), test.expectedOrder)

			queued := f.dialFromHost("client", 1)[0]
			requireError(t, listener.Close(), nil)
			time.Sleep(time.Second)
			requireEqual(t, "is_queued_connection_closed", isClosedByServer(queued), true)
			_, err = listener.Accept()
			requireError(t, err, net.ErrClosed)
		})
	}
}

// measureCallBesideSlowHandshakes fills every slot from host, with handshakes that have not reached their grace period.
func (f *fixture) measureCallBesideSlowHandshakes(host string, callServer func()) time.Duration {
	for _, conn := range f.dialFromHost(host, maxHandshakeCount+10) {
		_, err := conn.Write([]byte{22})
		requireError(f.t, err, nil)
	}
	time.Sleep(10 * time.Millisecond)
	startedAt := time.Now()
	callServer()
	return time.Since(startedAt)
}

func TestSlowHandshakesDelayNoOtherHost(t *testing.T) {
	runOnBothTLSListeners(t, func(t *testing.T, f *fixture, callServer func()) {
		if duration := f.measureCallBesideSlowHandshakes("slow", callServer); duration > maxHandshakeGracePeriod/4 {
			t.Errorf("the call took %s, expected no wait for a slot", duration)
		}
	})
}

// It shows a known issue of the README, and fails once that is gone. See journal/bug-handshakes-of-one-host.md.
func TestExpectedFailureSlowHandshakesDelayTheirOwnHost(t *testing.T) {
	runOnBothTLSListeners(t, func(t *testing.T, f *fixture, callServer func()) {
		if duration := f.measureCallBesideSlowHandshakes("client", callServer); duration <= maxHandshakeGracePeriod/4 {
			t.Errorf("the call took only %s, so the known issue is gone", duration)
		}
	})
}

func TestFloodOfHandshakesLeavesTheRunQueueShort(t *testing.T) {
	for failureRatio, expectedCount := range map[float64]int{0: 100, 1: maxHandshakeCount / reserveSlotDivisor / 2} {
		t.Run(fmt.Sprint(failureRatio), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				pool, slots := &newHandshakeLimiter().started, make([]slot, 100)
				pool.failureRatio = failureRatio
				var workingCount atomic.Int32
				for index := range slots {
					go func() {
						if pool.acquire(&slots[index], func() {}) {
							workingCount.Add(1)
						}
					}()
				}
				synctest.Wait()
				requireEqual(t, "working_count", int(workingCount.Load()), expectedCount)
				for index := range slots {
					pool.release(&slots[index], false)
				}
			})
		})
	}
}
