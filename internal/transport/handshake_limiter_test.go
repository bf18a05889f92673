package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kiwave/kvgate/internal/connlimit"
	"github.com/kiwave/kvgate/internal/fdlimit"
	"github.com/kiwave/kvgate/internal/wire"
)

// runOnBothTLSListeners starts an echo server for each kind of listener. callServer uses one connection for all its calls.
func runOnBothTLSListeners(t *testing.T, test func(t *testing.T, f *fixture, callServer func())) {
	t.Run("binary", func(t *testing.T) {
		runSimulated(t, func(t *testing.T, f *fixture) {
			f.startTLS(newTLSFixture(t), echoPayload, func([]byte) {})
			channel := f.newChannel(ChannelOptions{})
			test(t, f, func() {
				requireError(t, callEcho(t.Context(), channel, newPayload(1, 1<<20)), nil)
				requireEqual(t, "dial_count", f.getDialCount(), 1)
			})
		})
	})
	t.Run("stream", func(t *testing.T) {
		runSimulated(t, func(t *testing.T, f *fixture) {
			secured := newTLSFixture(t)
			listener, err := f.network.Host("server").Listen(serverAddress)
			requireError(t, err, nil)
			defer listener.Close()
			go serveTLSEcho(NewTLSListener(listener, secured.server, fdlimit.HTTPPort, nil))
			var session *tls.Conn
			test(t, f, func() {
				if session == nil {
					session = tls.Client(f.sendUnauthenticated(nil), secured.client)
				}
				for range 4 {
					_, writeErr := session.Write(make([]byte, 16<<10))
					_, readErr := io.ReadFull(session, make([]byte, 16<<10))
					requireError(t, errors.Join(writeErr, readErr), nil)
				}
			})
		})
	})
}

func serveTLSEcho(listener net.Listener) {
	for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
		go func(conn net.Conn) {
			defer conn.Close()
			if _, err := io.CopyN(conn, conn, 1); err == nil {
				connlimit.MarkAuthenticated(conn)
				_, _ = io.Copy(conn, conn)
			}
		}(conn)
	}
}

func (f *fixture) sendUnauthenticated(data []byte) net.Conn {
	conn, err := f.network.Host("client").Dial(f.t.Context(), serverAddress)
	requireError(f.t, err, nil)
	f.t.Cleanup(func() { _ = conn.Close() })
	if len(data) > 0 {
		_, err = conn.Write(data)
		requireError(f.t, err, nil)
	}
	return conn
}

func isClosedByServer(conn net.Conn) bool {
	_ = conn.SetReadDeadline(time.Now().Add(time.Microsecond))
	_, err := io.Copy(io.Discard, conn)
	return !errors.Is(err, os.ErrDeadlineExceeded)
}

func TestLongHandshakeMessageClosesTheConnection(t *testing.T) {
	runOnBothTLSListeners(t, func(t *testing.T, f *fixture, callServer func()) {
		// Each record is a part of a ClientHello of 65,535 bytes.
		record := append([]byte{22, 3, 1, 0x40, 0, 1, 0, 0xff, 0xff}, make([]byte, 16<<10-4)...)
		conn := f.sendUnauthenticated(append(record, record...))
		time.Sleep(time.Second)
		requireEqual(t, "is_closed", isClosedByServer(conn), true)
		callServer()
	})
}

func TestUnfinishedHandshakesAreBoundedAndLockNobodyOut(t *testing.T) {
	record := append([]byte{22, 3, 1, 0x40, 0}, make([]byte, largeHandshakeBytes)...)
	for expectedCount, input := range map[int][]byte{maxHandshakeCount: partialHello, maxLargeHandshakeCount: record} {
		runOnBothTLSListeners(t, func(t *testing.T, f *fixture, callServer func()) {
			var stalled []net.Conn
			startHandshakes := func() {
				for range 3 * maxHandshakeCount {
					stalled = append(stalled, f.sendUnauthenticated(input))
				}
			}
			startHandshakes()
			time.Sleep(2 * maxHandshakeGracePeriod)
			startHandshakes()
			time.Sleep(10 * time.Millisecond)
			startedAt := time.Now()
			const maxDuration = 750 * time.Millisecond
			if callServer(); time.Since(startedAt) > maxDuration {
				t.Errorf("the call took %s, expected at most %s", time.Since(startedAt), maxDuration)
			}
			time.Sleep(2 * maxHandshakeGracePeriod)
			openCount := 0
			for _, conn := range stalled {
				if !isClosedByServer(conn) {
					openCount++
				}
			}
			requireEqual(t, "open_count", openCount, expectedCount)
			callServer()
		})
	}
}

func TestBurstOfSlowClientsEvictsNone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := slotPool{maxCount: maxHandshakeCount}
		var clients sync.WaitGroup
		for range 8 * maxHandshakeCount {
			clients.Go(func() {
				var own slot
				if !pool.acquire(&own, func() { t.Error("a client was evicted") }) {
					t.Error("a client got no slot")
				}
				time.Sleep(time.Second)
				pool.release(&own, true)
			})
		}
		clients.Wait()
	})
}

func TestLargePollClosesTheConnection(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		f.startServer(func(call *Call) { call.Reply(newPayload(1, 1<<20)) }, ServerOptions{})
		channel := f.newChannel(ChannelOptions{})
		sendPoll := func(ctx context.Context, sizeBytes int) error {
			return channel.Call(ctx, wire.Method_METHOD_WATCH_GATEWAYS, newPayload(1, sizeBytes), &blobReceiver{})
		}
		requireError(t, sendPoll(t.Context(), maxPollBytes), nil)
		requireError(t, sendPoll(t.Context(), maxPollBytes+1), ErrConnectionLost)
	})
}

func TestPayloadOfDeniedMethodIsNotBuffered(t *testing.T) {
	discardCount := 0
	d := decoder{maxMessageBytes: MaxMessageBytes, grant: &wire.Grant{}, discard: func(header) error { discardCount++; return nil }}
	payload := newPayload(1, maxFramePayloadBytes)
	for _, flags := range []uint8{0, flagFragment, flagFragment | flagLastFragment} {
		frame := encodeFrame(kindRequest, flags, 1, payload)
		requireError(t, d.decode(frame[:len(frame)-1]), nil)
		requireEqual(t, "buffer_count", len(d.fragments.chunks)+min(len(d.payload), 1), 0)
		requireError(t, d.decode(frame[len(frame)-1:]), nil)
	}
	requireEqual(t, "discard_count", discardCount, 2)
}
