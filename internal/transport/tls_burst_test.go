package transport

import (
	"crypto/tls"
	"net"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/fdlimit"
)

// It uses TCP, because the kernel's queue holds the connections while a process is paused.
func TestConnectionsThatWaitedThroughAPauseAreAllAccepted(t *testing.T) {
	base, err := TCP.Listen("127.0.0.1:0")
	requireError(t, err, nil)
	listener := NewTLSListener(base, &tls.Config{}, fdlimit.HTTPPort, nil)
	defer listener.Close()
	connectionCount := min(fdlimit.GetLimit(), fdlimit.FullLimit) / 32
	for index := range connectionCount {
		dialed, err := net.DialTimeout("tcp", base.Addr().String(), 5*time.Second)
		if err != nil {
			t.Skipf("the kernel queues only %d of %d connections: %v", index, connectionCount, err)
		}
		defer dialed.Close()
	}
	time.Sleep(time.Second)
	timeout := time.AfterFunc(20*time.Second, func() { _ = listener.Close() })
	defer timeout.Stop()
	for index := range connectionCount {
		accepted, err := listener.Accept()
		if err != nil {
			t.Fatalf("accepted_count=%d, expected %d: %v", index, connectionCount, err)
		}
		requireError(t, accepted.Close(), nil)
		if index == 0 {
			time.Sleep(200 * time.Millisecond) // The accept loop waits for a CPU.
		}
	}
}
