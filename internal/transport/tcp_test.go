package transport

import (
	"bytes"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/quota"
	"github.com/kiwave/kvgate/internal/transport/eventloop"
)

// loopNetwork makes startServerOn and newChannelOn use event loops.
type loopNetwork struct {
	Network
	loops *eventloop.Group
}

func getLoops(network Network) *eventloop.Group {
	looped, _ := network.(loopNetwork)
	return looped.loops
}

func startTCPServer(t *testing.T, handler Handler, options ServerOptions) (*Server, string) {
	return startServerOn(t, TCP, handler, options)
}

func startServerOn(t testing.TB, network Network, handler Handler, options ServerOptions) (*Server, string) {
	listener, err := network.Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	options.Loops = getLoops(network)
	return serveListener(t, listener, handler, options), listener.Addr().String()
}

func newTCPChannel(t *testing.T, address string) *Channel { return newChannelOn(t, TCP, address) }

func newChannelOn(t *testing.T, network Network, address string) *Channel {
	channel := NewChannel(address, ChannelOptions{Network: network, DialTimeout: time.Minute, Loops: getLoops(network)})
	t.Cleanup(channel.Close)
	return channel
}

func TestTCPCarriesMixedSizesThroughRotations(t *testing.T) {
	runOnTCP(t, func(t *testing.T, network Network) {
		server, address := startServerOn(t, network, echoPayload, ServerOptions{MaxAge: 20 * time.Millisecond, MaxRequests: 50})
		channel := newChannelOn(t, network, address)
		var workers sync.WaitGroup
		for worker := range 3 {
			workers.Go(func() {
				if err := callEcho(t.Context(), channel, newPayload(worker, 4<<20)); err != nil {
					t.Error(err)
				}
			})
		}
		runEchoWorkers(t, channel, 16, 300*time.Millisecond)
		workers.Wait()
		requireError(t, server.Shutdown(t.Context()), nil)
		requireError(t, callEcho(t.Context(), channel, nil), ErrNotSent)
	})
}

// The handler blocks, so the socket fills and an inline write is cut short.
func TestTCPResumesPartialInlineWrites(t *testing.T) {
	runOnTCP(t, func(t *testing.T, network Network) {
		const messageCount, size = 300, 50_001
		release, payloads := make(chan struct{}), make(chan []byte, messageCount)
		_, address := startServerOn(t, network, func(call *Call) { <-release; payloads <- call.Payload }, ServerOptions{})
		channel := newChannelOn(t, network, address)
		for channel.Connect(); !channel.Ready(); {
			time.Sleep(time.Millisecond)
		}
		for index := range messageCount {
			if err := channel.Send(testMethod, newPayload(index, size)); err != nil {
				t.Error(err)
			}
			time.Sleep(2 * inlineWriteGap)
		}
		close(release)
		for index := range messageCount {
			requireEqual(t, "payload_matches", string(<-payloads) == string(newPayload(index, size)), true)
		}
	})
}

// There are more such connections than loops, so the last call is answered only if each has left its loop.
func TestTCPPeersThatDoNotReadHoldNoLoop(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	network, response := loopNetwork{TCP, eventloop.NewGroup()}, make(blob, 1<<20)
	pool := quota.NewPool(8 << 20)
	_, address := startServerOn(t, network, func(call *Call) {
		if len(call.Payload) > 0 {
			echoPayload(call)
		} else {
			call.Reply(response)
		}
	}, ServerOptions{ResponsePool: pool, KeepsSlowPeers: true})
	for range 4 {
		conn := dialRaw(t, TCP, address)
		_, err := conn.Write(bytes.Repeat(encodeFrame(kindRequest, 0, 1, nil), 100))
		requireError(t, err, nil)
		requireError(t, conn.SetReadDeadline(time.Now().Add(stallTimeout/2)), nil)
		_, err = conn.Read(make([]byte, 1))
		requireError(t, err, nil)
	}
	requireError(t, callEcho(t.Context(), newTCPChannel(t, address), blob{1}), nil)
}

func TestTCPIdleConnectionsHoldNoBuffers(t *testing.T) {
	runOnTCP(t, func(t *testing.T, network Network) {
		const connectionCount = 100
		_, address := startServerOn(t, network, echoPayload, ServerOptions{})
		before := measureLiveHeap()
		for range connectionCount {
			requireError(t, callEcho(t.Context(), newChannelOn(t, network, address), make(blob, 100<<10+1)), nil)
		}
		heapBytes := (measureLiveHeap() - before) / connectionCount
		t.Logf("heap_bytes=%d for both ends of a connection", heapBytes)
		limitBytes := int64(16 << 10)
		if looped, _ := network.(loopNetwork); network != TCP && looped.Network != TCP {
			limitBytes = 64 << 10
		}
		if heapBytes > limitBytes {
			t.Errorf("heap_bytes=%d for both ends of a connection, expected at most %d", heapBytes, limitBytes)
		}
	})
}
