package transport

import (
	"net"
	"sync/atomic"
	"testing"
	"time"
)

const slowLinkBytesPerSecond = 100 << 10

// slowListener's connections read slowly, while the client's writes end in the network's buffer at once.
type slowListener struct{ net.Listener }

func (l slowListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	return slowConnection{connection}, err
}

type slowConnection struct{ net.Conn }

func (c slowConnection) Read(buffer []byte) (int, error) {
	byteCount, err := c.Conn.Read(buffer[:min(len(buffer), 1500)])
	time.Sleep(time.Second * time.Duration(byteCount) / slowLinkBytesPerSecond)
	return byteCount, err
}

func (f *fixture) startServerBehindSlowLink(handler Handler) {
	listener, err := f.network.Host("server").Listen(serverAddress)
	requireError(f.t, err, nil)
	serveListener(f.t, slowListener{listener}, handler, ServerOptions{})
}

func TestBufferedOneWayMessagesKeepTheirConnection(t *testing.T) {
	const backlogBytes = 8 * slowLinkBytesPerSecond
	for name, messageCount := range map[string]int{"one large message": 1, "many small messages": 800} {
		t.Run(name, func(t *testing.T) {
			runSimulated(t, func(t *testing.T, f *fixture) {
				var receivedCount atomic.Int64
				f.startServerBehindSlowLink(func(*Call) { receivedCount.Add(1) })
				channel := f.newConnectedChannel(ChannelOptions{})
				for range messageCount {
					requireError(t, channel.Send(testMethod, newPayload(1, backlogBytes/messageCount)), nil)
				}
				time.Sleep(10 * time.Second)
				requireEqual(t, "received count", receivedCount.Load(), int64(messageCount))
				requireEqual(t, "dial count", f.getDialCount(), 1)
			})
		})
	}
}

func TestBufferedLargeRequestKeepsItsConnection(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		f.startServerBehindSlowLink(echoPayload)
		channel := f.newConnectedChannel(ChannelOptions{})
		requireError(t, callEcho(t.Context(), channel, newPayload(1, 8*slowLinkBytesPerSecond)), nil)
		requireEqual(t, "dial count", f.getDialCount(), 1)
	})
}

func TestFlowThatDropsDuringSlowTransferIsReplaced(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		f.startServerBehindSlowLink(echoPayload)
		outcome := startCall(t, f.newConnectedChannel(ChannelOptions{}), newPayload(1, 8*slowLinkBytesPerSecond))
		time.Sleep(2 * time.Second)
		f.network.DropFlows("client", "server")
		droppedAt := time.Now()
		requireError(t, <-outcome, ErrConnectionLost)
		if elapsed := time.Since(droppedAt); elapsed > 3500*time.Millisecond {
			t.Errorf("the call failed after %s, expected at most 3.5s", elapsed)
		}
	})
}

// A client that has never sent call ID 0 may not expect it in a response.
func TestClientWithoutPingsGetsOnlyItsResponses(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		f.startServerBehindSlowLink(func(*Call) {})
		connection := dialRaw(t, f.client, serverAddress)
		for callID := range uint64(10) {
			frame := encodeFrame(kindRequest, 0, callID+1, newPayload(1, slowLinkBytesPerSecond/2))
			if _, err := connection.Write(frame); err != nil {
				t.Fatal(err)
			}
		}
		requireError(t, connection.SetReadDeadline(time.Now().Add(10*time.Second)), nil)
		byteCount, _ := connection.Read(make([]byte, 1))
		requireEqual(t, "received byte count", byteCount, 0)
	})
}
