package transport

import (
	"bytes"
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"go.uber.org/goleak"

	"github.com/kiwave/kvgate/internal/testing/simnet"
	"github.com/kiwave/kvgate/internal/wire"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

const (
	testMethod    = wire.Method_METHOD_EXECUTE
	serverAddress = "server:1"
)

// blob is a message that is its own encoding.
type blob []byte

func (b blob) SizeVT() int                                       { return len(b) }
func (b blob) MarshalToSizedBufferVT(buffer []byte) (int, error) { return copy(buffer, b), nil }

type blobReceiver struct{ payload []byte }

func (r *blobReceiver) UnmarshalVTUnsafe(payload []byte) error {
	r.payload = payload
	return nil
}

func echoPayload(call *Call) { call.Reply(blob(call.Payload)) }

// newPayload returns size bytes whose period does not divide the fragment size.
func newPayload(seed, size int) blob {
	pattern := make([]byte, 251)
	for index := range pattern {
		pattern[index] = byte(seed + index*(seed>>8|1))
	}
	return bytes.Repeat(pattern, size/len(pattern)+1)[:size]
}

func callEcho(ctx context.Context, channel *Channel, request blob) error {
	var response blobReceiver
	if err := channel.Call(ctx, testMethod, request, &response); err != nil {
		return err
	}
	if !bytes.Equal(response.payload, request) {
		return errors.New("the response differs from the request")
	}
	return nil
}

// startCall returns a channel that receives the call's error.
func startCall(t *testing.T, channel *Channel, request blob) <-chan error {
	t.Helper()
	result := make(chan error, 1)
	_, err := channel.Start(testMethod, request, func(_ []byte, err error) { result <- err })
	requireError(t, err, nil)
	return result
}

func requireError(t *testing.T, err, expected error) {
	t.Helper()
	if !errors.Is(err, expected) {
		t.Fatalf("error=%v, expected %v", err, expected)
	}
}

func requireEqual[T comparable](t *testing.T, name string, actual, expected T) {
	t.Helper()
	if actual != expected {
		t.Fatalf("%s=%v, expected %v", name, actual, expected)
	}
}

// recordingNetwork records the start time of every dial.
type recordingNetwork struct {
	Network
	mutex     sync.Mutex
	dialTimes []time.Time
}

func (n *recordingNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	n.mutex.Lock()
	n.dialTimes = append(n.dialTimes, time.Now())
	n.mutex.Unlock()
	return n.Network.Dial(ctx, address)
}

func (n *recordingNetwork) getDialTimes() []time.Time {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return slices.Clone(n.dialTimes)
}

// fixture is the hosts "client" and "server" on a simulated network.
type fixture struct {
	t       *testing.T
	network *simnet.Network
	client  *recordingNetwork
}

func runSimulated(t *testing.T, test func(*testing.T, *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		network := simnet.New(1)
		test(t, &fixture{t, network, &recordingNetwork{Network: network.Host("client")}})
	})
}

func (f *fixture) startServer(handler Handler, options ServerOptions) *Server {
	listener, err := f.network.Host("server").Listen(serverAddress)
	requireError(f.t, err, nil)
	return serveListener(f.t, listener, handler, options)
}

func (f *fixture) newChannel(options ChannelOptions) *Channel {
	options.Network = f.client
	channel := NewChannel(serverAddress, options)
	f.t.Cleanup(channel.Close)
	return channel
}

func (f *fixture) newConnectedChannel(options ChannelOptions) *Channel {
	channel := f.newChannel(options)
	channel.Connect()
	for !channel.Ready() {
		time.Sleep(time.Millisecond)
	}
	return channel
}

func (f *fixture) getDialCount() int { return len(f.client.getDialTimes()) }

// dialRaw returns a connection on which the test writes frames itself.
func dialRaw(t *testing.T, network Network, address string) net.Conn {
	conn, err := network.Dial(t.Context(), address)
	requireError(t, err, nil)
	t.Cleanup(func() { _ = conn.Close() })
	_, err = conn.Write(preface{}.encode())
	requireError(t, err, nil)
	_, err = readPreface(conn)
	requireError(t, err, nil)
	return conn
}

func encodeFrame(kind frameKind, flags uint8, callID uint64, payload []byte) []byte {
	return append(appendHeader(nil, header{kind: kind, method: testMethod, callID: callID}, flags, len(payload)), payload...)
}

func serveListener(t testing.TB, listener net.Listener, handler Handler, options ServerOptions) *Server {
	server := NewServer(handler, options)
	done := make(chan struct{})
	go func() {
		defer close(done)
		_ = server.Serve(listener) // Some tests close the listener themselves.
	}()
	t.Cleanup(func() {
		server.Close()
		<-done
	})
	return server
}
