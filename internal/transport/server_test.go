package transport

import (
	"bytes"
	"errors"
	"io"
	"net"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kiwave/kvgate/internal/quota"
)

func TestSlowReaderIsBoundedAndDisconnected(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		response := make(blob, 1<<20)
		var handledCount atomic.Int64
		server := f.startServer(func(call *Call) { handledCount.Add(1); call.Reply(response) }, ServerOptions{ResponsePool: quota.NewPool(8 << 20)})
		healthy := f.newConnectedChannel(ChannelOptions{})
		_, err := dialRaw(t, f.client, serverAddress).Write(bytes.Repeat(encodeFrame(kindRequest, 0, 1, nil), 1000))
		requireError(t, err, nil)
		time.Sleep(stallTimeout / 2)
		if count := handledCount.Load(); count > 6 {
			t.Errorf("handled_count=%d, expected reading to stop at a backlog of 4 MiB", count)
		}
		requireError(t, <-startCall(t, healthy, nil), nil)
		requireEqual(t, "connection_count", server.ConnectionCount(), 2)
		time.Sleep(2 * stallTimeout)
		requireEqual(t, "connection_count", server.ConnectionCount(), 1)
		requireError(t, <-startCall(t, healthy, nil), nil)
	})
}

func TestHealthyReaderOnSlowLinkReceivesLargeResponses(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		response := make(blob, 16<<20)
		f.startServer(func(call *Call) { call.Reply(response) }, ServerOptions{})
		channel := f.newConnectedChannel(ChannelOptions{})
		// The link carries 1 MiB per second, so the backlog outlasts stallTimeout many times.
		f.network.SetLinkLatency("server", "client", time.Second, 0)
		var results []<-chan error
		for range 4 {
			results = append(results, startCall(t, channel, nil))
		}
		for _, result := range results {
			requireError(t, <-result, nil)
		}
		requireEqual(t, "dial_count", f.getDialCount(), 1)
	})
}

func TestResponsesPastBacklogLimitAreDropped(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		calls := make(chan *Call, 2)
		f.startServer(func(call *Call) { calls <- call }, ServerOptions{ResponsePool: quota.NewPool(2 << 20)})
		channel := f.newChannel(ChannelOptions{})
		first, second := startCall(t, channel, nil), startCall(t, channel, nil)
		synctest.Wait()
		f.network.Pause("client")
		(<-calls).Reply(make(blob, 4<<20))
		(<-calls).Reply(make(blob, 4<<20))
		f.network.Resume("client")
		requireError(t, <-first, nil)
		requireError(t, <-second, ErrConnectionLost)
		requireEqual(t, "ready", channel.Ready(), true)
	})
}

func TestMalformedFrameClosesOnlyItsConnection(t *testing.T) {
	fragment := encodeFrame(kindRequest, flagFragment, 1, make([]byte, 600))
	for name, frames := range map[string][]byte{
		"zero kind":              encodeFrame(0, 0, 1, nil),
		"unknown kind":           encodeFrame(200, 0, 1, nil),
		"server kind":            encodeFrame(kindResponse, 0, 1, nil),
		"unknown flags":          encodeFrame(kindRequest, 0x80, 1, nil),
		"huge length":            appendHeader(nil, header{kind: kindRequest}, 0, 1<<31-1),
		"oversized message":      appendHeader(nil, header{kind: kindRequest}, 0, 1001),
		"oversized fragments":    slices.Concat(fragment, fragment),
		"interleaved fragments":  slices.Concat(fragment, encodeFrame(kindRequest, flagFragment, 2, nil)),
		"control with payload":   encodeFrame(kindFinish, 0, 0, []byte{1}),
		"request after finish":   slices.Concat(encodeFrame(kindFinish, 0, 0, nil), encodeFrame(kindRequest, 0, 1, nil)),
		"payload fails decoding": encodeFrame(kindRequest, 0, 1, []byte("invalid")),
	} {
		t.Run(name, func(t *testing.T) {
			runSimulated(t, func(t *testing.T, f *fixture) {
				server := f.startServer(func(call *Call) {
					if string(call.Payload) == "invalid" {
						call.CloseConnection()
					}
					echoPayload(call)
				}, ServerOptions{MaxMessageBytes: 1000})
				healthy := f.newConnectedChannel(ChannelOptions{})
				_, err := dialRaw(t, f.client, serverAddress).Write(frames)
				requireError(t, err, nil)
				synctest.Wait()
				requireEqual(t, "connection_count", server.ConnectionCount(), 1)
				requireError(t, callEcho(t.Context(), healthy, blob("valid")), nil)
				requireEqual(t, "dial_count", f.getDialCount(), 2)
			})
		})
	}
}

func TestInvalidOrMissingPrefaceClosesConnection(t *testing.T) {
	futureVersion := preface{}.encode()
	futureVersion[7]++
	for opening, expectedWait := range map[string]time.Duration{
		"GET / HTTP/1.1\r\n": 0, string(futureVersion): 0, "KV": prefaceTimeout,
	} {
		runSimulated(t, func(t *testing.T, f *fixture) {
			f.startServer(echoPayload, ServerOptions{})
			conn, err := f.client.Dial(t.Context(), serverAddress)
			requireError(t, err, nil)
			start := time.Now()
			_, err = conn.Write([]byte(opening))
			requireError(t, err, nil)
			_, err = io.ReadAll(conn)
			requireError(t, err, nil)
			requireEqual(t, "elapsed", time.Since(start), expectedWait)
		})
	}
}

func TestMalformedResponseFailsPendingCalls(t *testing.T) {
	for _, frame := range [][]byte{encodeFrame(kindRequest, 0, 1, nil), encodeFrame(kindFinishAck, 0, 0, nil)} {
		runSimulated(t, func(t *testing.T, f *fixture) {
			listener, err := f.network.Host("server").Listen(serverAddress)
			requireError(t, err, nil)
			result := startCall(t, f.newChannel(ChannelOptions{}), nil)
			conn, err := listener.Accept()
			requireError(t, err, nil)
			_, prefaceErr := conn.Write(preface{maxMessageBytes: 100}.encode())
			synctest.Wait()
			_, frameErr := conn.Write(frame)
			requireError(t, errors.Join(prefaceErr, frameErr), nil)
			err = <-result
			requireError(t, err, ErrConnectionLost)
			requireError(t, err, errMalformedFrame)
		})
	}
}

func TestCallContextEndsWithConnection(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		calls := make(chan *Call, 1)
		f.startServer(func(call *Call) { calls <- call }, ServerOptions{})
		startCall(t, f.newChannel(ChannelOptions{}), nil)
		call := <-calls
		requireError(t, call.Context().Err(), nil)
		f.network.CrashSilently("client")
		<-call.Context().Done()
		call.Reply(blob("late"))
	})
}

// exhaustedListener fails as a process without free descriptors does.
type exhaustedListener struct {
	net.Listener
	failureCount int
}

func (l *exhaustedListener) Accept() (net.Conn, error) {
	if l.failureCount > 0 {
		l.failureCount--
		return nil, &net.OpError{Op: "accept", Err: syscall.EMFILE}
	}
	return l.Listener.Accept()
}

func TestServeSurvivesDescriptorExhaustion(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		listener, err := f.network.Host("server").Listen(serverAddress)
		requireError(t, err, nil)
		server, served := NewServer(echoPayload, ServerOptions{}), make(chan error)
		go func() { served <- server.Serve(&exhaustedListener{listener, 8}) }()
		requireError(t, callEcho(t.Context(), f.newChannel(ChannelOptions{}), nil), nil)
		server.Close()
		requireError(t, <-served, nil)
	})
}
