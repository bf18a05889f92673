package transport

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"runtime"
	"testing"

	"github.com/kiwave/kvgate/internal/fdlimit"
)

func measureLiveHeap() int64 {
	// The second collection frees what the first has taken from the pools.
	runtime.GC()
	runtime.GC()
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

// The heap includes whatever the handshake has left, which the sizes of a sessionInput do not show.
func TestIdleStreamKeepsNothingOfItsHandshakeOrItsRecords(t *testing.T) {
	const connectionCount, maxConnectionBytes = 200, 6 << 10
	base, err := net.Listen("tcp", "127.0.0.1:0")
	requireError(t, err, nil)
	secured, plaintext := newTLSFixture(t), newPayload(1, 3*largestRecordBytes)
	secured.client.DynamicRecordSizingDisabled = true
	listener := NewTLSListener(base, secured.server, fdlimit.HTTPPort, nil)
	defer listener.Close()
	openConnection := func() {
		dialed, err := net.Dial("tcp", base.Addr().String())
		requireError(t, err, nil)
		result := make(chan error)
		go func() {
			_, err := tls.Client(dialed, secured.client).Write(plaintext)
			result <- err
		}()
		accepted, err := listener.Accept()
		requireError(t, err, nil)
		t.Cleanup(func() { _, _ = accepted.Close(), dialed.Close() })
		_, err = io.CopyN(io.Discard, accepted, int64(len(plaintext)))
		requireError(t, errors.Join(err, <-result), nil)
		accepted.(*TLSStream).MarkAuthenticated()
		accepted.(*TLSStream).ShrinkInput()
	}
	openConnection()
	initialBytes := measureLiveHeap()
	for range connectionCount {
		openConnection()
	}
	connectionBytes := (measureLiveHeap() - initialBytes) / connectionCount
	t.Logf("connection_bytes=%d", connectionBytes)
	if connectionBytes > maxConnectionBytes {
		t.Errorf("connection_bytes=%d, expected at most %d", connectionBytes, maxConnectionBytes)
	}
}
