package transport

import (
	"testing"
	"time"
)

func TestAcceptDelayCountsFromTheConnect(t *testing.T) {
	listener, err := TCP.Listen("127.0.0.1:0")
	requireError(t, err, nil)
	defer listener.Close()
	startedAt := time.Now()
	dialed, err := TCP.Dial(t.Context(), listener.Addr().String())
	requireError(t, err, nil)
	defer dialed.Close()
	time.Sleep(100 * time.Millisecond)
	_, err = dialed.Write([]byte{22})
	requireError(t, err, nil)
	accepted, err := listener.Accept()
	requireError(t, err, nil)
	defer accepted.Close()
	// The kernel counts in ticks of up to 10 ms.
	if delay := measureAcceptDelay(accepted); delay < 50*time.Millisecond || delay > time.Since(startedAt)+50*time.Millisecond {
		t.Errorf("delay=%s, expected 100ms to %s", delay, time.Since(startedAt))
	}
}
