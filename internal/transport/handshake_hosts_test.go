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

// It shows a known issue of the README, and fails once that is gone. See journal/bugs/handshakes-of-one-host.md.
func TestExpectedFailureSlowHandshakesDelayTheirOwnHost(t *testing.T) {
	runOnBothTLSListeners(t, func(t *testing.T, f *fixture, callServer func()) {
		if duration := f.measureCallBesideSlowHandshakes("client", callServer); duration <= maxHandshakeGracePeriod/4 {
			t.Errorf("the call took only %s, so the known issue is gone", duration)
		}
	})
}
