package transport

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kiwave/kvgate/internal/quota"
	"github.com/kiwave/kvgate/internal/wire"
)

const testBudgetBytes = 1 << 20

func TestRequestPastTheBudgetIsDiscardedAndItsHolderEvicted(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		budget := quota.NewPool(testBudgetBytes)
		server := f.startServer(func(call *Call) {
			if call.IsDiscarded {
				call.Fail(errors.New("discarded"))
				return
			}
			echoPayload(call)
		}, ServerOptions{RequestPool: budget})
		stalled := dialRaw(t, f.client, serverAddress)
		for range testBudgetBytes / maxFramePayloadBytes {
			_, err := stalled.Write(encodeFrame(kindRequest, flagFragment, 1, make([]byte, maxFramePayloadBytes)))
			requireError(t, err, nil)
		}
		channel := f.newConnectedChannel(ChannelOptions{})
		for range 2 {
			time.Sleep(quota.EvictionInterval)
			requireEqual(t, "connection count", server.ConnectionCount(), 2)
			if err := callEcho(t.Context(), channel, newPayload(1, testBudgetBytes)); !errors.As(err, new(*RemoteError)) {
				t.Fatalf("error=%v, expected a discarded request", err)
			}
			requireError(t, callEcho(t.Context(), channel, newPayload(1, 100)), nil)
		}
		synctest.Wait()
		requireEqual(t, "connection count", server.ConnectionCount(), 1)
		requireError(t, callEcho(t.Context(), channel, newPayload(1, 4*testBudgetBytes)), nil)
		requireEqual(t, "used bytes", budget.Used(), 0)
	})
}

func TestSlowReaderHoldsItsWholeResponseUntilEvicted(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		const responseBytes = 16 << 20
		budget := quota.NewPool(testBudgetBytes)
		server := f.startServer(func(call *Call) { call.Reply(make(blob, responseBytes)) }, ServerOptions{ResponsePool: budget})
		_, err := dialRaw(t, f.client, serverAddress).Write(encodeFrame(kindRequest, 0, 1, nil))
		requireError(t, err, nil)
		for range 2 {
			time.Sleep(quota.EvictionInterval)
			if usedBytes := budget.Used(); usedBytes < responseBytes {
				t.Fatalf("usedBytes=%d, expected the whole response", usedBytes)
			}
			budget.RecordRefusal()
		}
		synctest.Wait()
		requireEqual(t, "connection count", server.ConnectionCount(), 0)
		requireEqual(t, "used bytes", budget.Used(), 0)
	})
}

func TestResponsesAreChargedToTheirTenantsAndTheLightestGoesFirst(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		const responseBytes, heavyCount = 4 << 20, 5
		pool := quota.NewPool(32 << 20)
		var heavy, light quota.Account
		f.startServer(func(call *Call) {
			if call.AssignTenant(&heavy); len(call.Payload) > 0 {
				call.AssignTenant(&light)
			}
			call.Reply(make(blob, responseBytes))
		}, ServerOptions{ResponsePool: pool})
		channel := f.newConnectedChannel(ChannelOptions{})
		f.network.SetLinkLatency("server", "client", time.Second, 0)
		var heavyResults []<-chan error
		for range heavyCount {
			heavyResults = append(heavyResults, startCall(t, channel, nil))
		}
		time.Sleep(100 * time.Millisecond)
		lightResult := startCall(t, channel, blob{1})
		time.Sleep(100 * time.Millisecond)
		requireEqual(t, "bytes of the heavy tenant", heavy.Used(), heavyCount*responseBytes)
		requireEqual(t, "bytes of the light tenant", light.Used(), responseBytes)
		requireError(t, <-lightResult, nil)
		requireEqual(t, "second result of the heavy tenant", len(heavyResults[1]), 0)
		for _, result := range heavyResults {
			requireError(t, <-result, nil)
		}
		requireEqual(t, "used bytes", pool.Used()+heavy.Used()+light.Used(), 0)
	})
}

func TestConnectionsPastTheLimitSendNothing(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		f.startServer(echoPayload, ServerOptions{MaxConnections: 1})
		first := f.newConnectedChannel(ChannelOptions{})
		requireError(t, callEcho(t.Context(), first, nil), nil)
		requireError(t, callEcho(t.Context(), f.newChannel(ChannelOptions{}), nil), ErrNotSent)
		first.Close()
		synctest.Wait()
		requireError(t, callEcho(t.Context(), f.newChannel(ChannelOptions{}), nil), nil)
	})
}

func TestIdleConnectionsLockOutNeitherClientsNorPeers(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		server := f.startServer(echoPayload, ServerOptions{MaxConnections: 4, ReservedConnections: 1})
		for range 20 {
			dialRaw(t, f.client, serverAddress)
		}
		for range 3 {
			requireError(t, callEcho(t.Context(), f.newChannel(ChannelOptions{}), nil), nil)
		}
		requireError(t, callEcho(t.Context(), f.newChannel(ChannelOptions{}), nil), ErrConnectionLost)
		requireError(t, f.newChannel(ChannelOptions{}).Call(t.Context(), wire.Method_METHOD_HEARTBEAT, blob(nil), nil), nil)
		synctest.Wait()
		requireEqual(t, "connection_count", server.ConnectionCount(), 4)
	})
}
