package transport

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/wire"
)

func TestDroppedFlowIsReplaced(t *testing.T) {
	for name, idleTime := range map[string]time.Duration{"busy": time.Millisecond, "idle": time.Hour} {
		t.Run(name, func(t *testing.T) {
			runSimulated(t, func(t *testing.T, f *fixture) {
				f.startServer(echoPayload, ServerOptions{})
				channel := f.newConnectedChannel(ChannelOptions{})
				requireError(t, callEcho(t.Context(), channel, blob("before")), nil)
				time.Sleep(idleTime)
				f.network.DropFlows("client", "server")
				droppedAt := time.Now()
				requireError(t, <-startCall(t, channel, blob("lost")), ErrConnectionLost)
				requireError(t, callEcho(t.Context(), channel, blob("after")), nil)
				if elapsed := time.Since(droppedAt); elapsed > 3500*time.Millisecond {
					t.Errorf("calls resumed after %s, expected at most 3.5s", elapsed)
				}
			})
		})
	}
}

func TestOneWayMessagesResumeAfterDroppedFlow(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		var receivedCount atomic.Int64
		f.startServer(func(*Call) { receivedCount.Add(1) }, ServerOptions{})
		channel := f.newConnectedChannel(ChannelOptions{})
		f.network.DropFlows("client", "server")
		for range 35 {
			requireError(t, channel.Send(testMethod, blob("message")), nil)
			time.Sleep(100 * time.Millisecond)
		}
		requireEqual(t, "has received a message", receivedCount.Load() > 0, true)
	})
}

func TestSlowPeerKeepsItsConnection(t *testing.T) {
	for name, slowDown := range map[string]func(*fixture){
		"slow handler": func(*fixture) {},
		"paused":       func(f *fixture) { f.network.Pause("server") },
		"partitioned":  func(f *fixture) { f.network.Isolate("server") },
		"congested":    func(f *fixture) { f.network.SetLatency(900*time.Millisecond, 0) },
	} {
		t.Run(name, func(t *testing.T) {
			runSimulated(t, func(t *testing.T, f *fixture) {
				f.startServer(func(call *Call) { time.AfterFunc(20*time.Second, func() { echoPayload(call) }) }, ServerOptions{})
				channel := f.newConnectedChannel(ChannelOptions{})
				slowDown(f)
				time.AfterFunc(15*time.Second, f.network.Heal)
				requireError(t, callEcho(t.Context(), channel, blob("slow")), nil)
				if name == "slow handler" {
					requireEqual(t, "dial count", f.getDialCount(), 1)
				}
			})
		})
	}
}

// The silence lasts a round trip longer than the pause. It is counted from the call on a connection
// whose checks have stopped, and otherwise from the next check.
func TestTwoSecondPauseCausesNoDial(t *testing.T) {
	for idleTime := time.Duration(0); idleTime <= 2*livenessInterval; idleTime += livenessInterval / 5 {
		t.Run(fmt.Sprint("idle_time=", idleTime), func(t *testing.T) {
			runSimulated(t, func(t *testing.T, f *fixture) {
				f.startServer(echoPayload, ServerOptions{})
				channel := f.newConnectedChannel(ChannelOptions{})
				f.network.SetLatency(20*time.Millisecond, 0)
				requireError(t, callEcho(t.Context(), channel, blob("before")), nil)
				time.Sleep(idleTime)
				f.network.Pause("server")
				time.AfterFunc(2*time.Second, func() { f.network.Resume("server") })
				requireError(t, callEcho(t.Context(), channel, blob("paused")), nil)
				time.Sleep(time.Second)
				requireEqual(t, "dial count", f.getDialCount(), 1)
			})
		})
	}
}

func TestIdleConnectionAndLongPollSendNoPing(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		f.startServer(func(call *Call) {
			if !isLongPoll(call.Method) {
				echoPayload(call)
			}
		}, ServerOptions{})
		channel := f.newConnectedChannel(ChannelOptions{})
		requireError(t, callEcho(t.Context(), channel, blob("call")), nil)
		_, err := channel.Start(wire.Method_METHOD_WATCH_GATEWAYS, blob("poll"), func([]byte, error) {})
		requireError(t, err, nil)
		time.Sleep(time.Minute)
		channel.mutex.Lock()
		defer channel.mutex.Unlock()
		requireEqual(t, "read count", channel.current.liveness.readCount.Load(), 1)
		requireEqual(t, "is armed", channel.current.liveness.isArmed, false)
	})
}
