package transport

import (
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kiwave/kvgate/internal/transport/eventloop"
	"github.com/kiwave/kvgate/internal/wire"
)

func TestReceivedAtIncludesSocketBufferWait(t *testing.T) {
	t.Run("goroutine", func(t *testing.T) { checkSocketBufferWait(t, TCP) })
	t.Run("loops", func(t *testing.T) { checkSocketBufferWait(t, loopNetwork{TCP, eventloop.NewGroup()}) })
}

func checkSocketBufferWait(t *testing.T, network Network) {
	calls, release := make(chan *Call), make(chan struct{})
	_, address := startServerOn(t, network, func(call *Call) { calls <- call; <-release }, ServerOptions{})
	conn := dialRaw(t, TCP, address)
	sendFrame := func() {
		_, err := conn.Write(encodeFrame(kindOneWay, 0, 0, nil))
		requireError(t, err, nil)
	}
	defer close(release)
	sendFrame()
	<-calls
	// The kernel enables timestamps asynchronously, so the first packets may have none.
	for range 100 {
		sentAt := time.Now()
		sendFrame()
		time.Sleep(10 * time.Millisecond)
		releasedAt := time.Now()
		release <- struct{}{}
		receivedAt := (<-calls).ReceivedAt
		if receivedAt.Before(sentAt.Add(-2 * maxClockStep)) {
			t.Fatalf("ReceivedAt is %s before the write", sentAt.Sub(receivedAt))
		}
		if receivedAt.Before(releasedAt) {
			return
		}
		// A suspected clock step also disables timestamps, until the reader finds the socket empty.
		release <- struct{}{}
		time.Sleep(time.Millisecond)
		sendFrame()
		<-calls
	}
	t.Fatal("ReceivedAt never preceded the read")
}

func TestArrivalClockIgnoresTimestampsAcrossClockStep(t *testing.T) {
	const second = int64(time.Second)
	start := time.Now()
	clock := arrivalClock{previousRead: start, previousWallNanos: 100 * second}
	measureDelay := func(elapsed, wall, timestamp int64) time.Duration {
		return clock.measureDelay(start.Add(time.Duration(elapsed*second)), wall*second, timestamp*second)
	}
	requireEqual(t, "delay", measureDelay(2, 102, 101), time.Second)
	requireEqual(t, "delay_after_step", measureDelay(3, 903, 102), 0)
	requireEqual(t, "delay_of_backlog", measureDelay(4, 904, 102), 0)
	clock.markDrained()
	requireEqual(t, "delay_after_drain", measureDelay(6, 906, 905), time.Second)
	requireEqual(t, "delay_of_future_timestamp", measureDelay(7, 907, 999), 0)
}

func TestDeadPeerDetectionIsEnabledAtBothEnds(t *testing.T) {
	calls := make(chan *Call, 1)
	_, address := startTCPServer(t, func(call *Call) { calls <- call }, ServerOptions{})
	channel := newTCPChannel(t, address)
	requireError(t, channel.Send(testMethod, nil), nil)
	serverConn := (<-calls).connection.output.socket.conn
	channel.mutex.Lock()
	clientConn := channel.current.output.socket.conn
	channel.mutex.Unlock()
	for _, conn := range []net.Conn{clientConn, serverConn} {
		rawConn, err := conn.(*net.TCPConn).SyscallConn()
		requireError(t, err, nil)
		var keepAlive, timeoutMillis int
		requireError(t, rawConn.Control(func(descriptor uintptr) {
			keepAlive, _ = unix.GetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_KEEPALIVE)
			timeoutMillis, _ = unix.GetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT)
		}), nil)
		requireEqual(t, "SO_KEEPALIVE", keepAlive, 1)
		requireEqual(t, "TCP_USER_TIMEOUT", time.Duration(timeoutMillis)*time.Millisecond, deadPeerTimeout)
	}
}

// The server's preface is written inline, so it precedes the close that the client's hello causes.
func TestTLSClientNamesAServerWithoutTLS(t *testing.T) {
	_, address := startTCPServer(t, echoPayload, ServerOptions{})
	channel := newChannelOn(t, newTLSFixture(t).wrapNetwork(TCP), address)
	requireDenial(t, callEcho(t.Context(), channel, nil), wire.CodeUnauthenticated, "does not use TLS")
}

func TestOneWayMessagesShareAcknowledgements(t *testing.T) {
	const messageCount = 200
	calls := make(chan *Call, 1)
	_, address := startServerOn(t, TCP, func(call *Call) { calls <- call }, ServerOptions{})
	conn := dialRaw(t, TCP, address)
	for index := range messageCount {
		_, err := conn.Write(encodeFrame(kindOneWay, 0, 0, make([]byte, 100)))
		requireError(t, err, nil)
		if <-calls; index < 2 {
			// The server's preface makes Linux delay acknowledgements, until its timer sends one.
			time.Sleep(100 * time.Millisecond)
		}
	}
	var info *unix.TCPInfo
	var infoErr error
	requireError(t, newRawSocket(conn, false).controller.Control(func(descriptor uintptr) {
		info, infoErr = unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
	}), nil)
	requireError(t, infoErr, nil)
	if info.Segs_in > messageCount*9/10 {
		t.Errorf("the sender has received %d segments for %d messages, expected about half as many", info.Segs_in, messageCount)
	}
}
