package transport

import (
	"net"
	"testing"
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

// partialHello is a complete record with the first byte of a ClientHello.
var partialHello = []byte{22, 3, 1, 0, 1, 1}

// measureCallBesideSlowHandshakes fills every slot from host, with handshakes that have not reached their grace period.
func (f *fixture) measureCallBesideSlowHandshakes(host string, callServer func()) time.Duration {
	for _, conn := range f.dialFromHost(host, maxHandshakeCount+10) {
		_, err := conn.Write(partialHello)
		requireError(f.t, err, nil)
	}
	// The handshakes start in turns.
	time.Sleep(maxHandshakeGracePeriod / 3)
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

// It shows a known issue of the README, and fails once that is gone. See journal/bugs/handshakes-of-one-host.md.
func TestExpectedFailureSlowHandshakesDelayTheirOwnHost(t *testing.T) {
	runOnBothTLSListeners(t, func(t *testing.T, f *fixture, callServer func()) {
		if duration := f.measureCallBesideSlowHandshakes("client", callServer); duration <= maxHandshakeGracePeriod/4 {
			t.Errorf("the call took only %s, so the known issue is gone", duration)
		}
	})
}
