package transport

import (
	"bytes"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kiwave/kvgate/internal/quota"
)

// startClientPort starts a server with a gateway's pools. A payload of one byte names the connection's tenant.
func (f *fixture) startClientPort(options ServerOptions, reply Handler) (*Server, *quota.Limiter) {
	limits := quota.New(quota.GatewayLimits)
	options.Limiter, options.RequestPool, options.ResponsePool = limits, limits.Requests, limits.Responses
	return f.startServer(func(call *Call) {
		if call.IsDiscarded {
			call.Fail(errors.New("discarded"))
			return
		}
		if len(call.Payload) == 1 {
			call.SetTenant(limits.GetTenant(string(call.Payload)))
		}
		reply(call)
	}, options), limits
}

func TestIncompleteRequestsAreChargedToTheirTenant(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		_, limits := f.startClientPort(ServerOptions{}, echoPayload)
		fragments := bytes.Repeat(encodeFrame(kindRequest, flagFragment, 2, make([]byte, maxFramePayloadBytes)), 16)
		for range 48 {
			conn := dialRaw(t, f.client, serverAddress)
			for _, frames := range [][]byte{encodeFrame(kindRequest, 0, 1, []byte("a")), fragments} {
				_, err := conn.Write(frames)
				requireError(t, err, nil)
				synctest.Wait()
			}
		}
		requireEqual(t, "bytes of the uploading tenant", limits.GetTenant("a").Requests.Used(), limits.Requests.Used())
		channel := f.newConnectedChannel(ChannelOptions{})
		requireError(t, callEcho(t.Context(), channel, blob("b")), nil)
		requireError(t, callEcho(t.Context(), channel, newPayload(1, 4<<20)), nil)
	})
}

func TestConnectionsOfOneTenantLockOutNoOther(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		const maxConnections = 16
		f.startClientPort(ServerOptions{MaxConnections: maxConnections}, echoPayload)
		connect := func(tenant string) *Channel {
			channel := f.newChannel(ChannelOptions{})
			for range 2 {
				requireError(t, callEcho(t.Context(), channel, blob(tenant)), nil)
			}
			return channel
		}
		var channels []*Channel
		for range maxConnections {
			channels = append(channels, connect("a"))
		}
		channels = append(channels[:maxConnections*3/4], connect("b"))
		for range maxConnections {
			dialRaw(t, f.client, serverAddress)
		}
		dialCount := f.getDialCount()
		for _, channel := range channels {
			requireError(t, callEcho(t.Context(), channel, nil), nil)
		}
		requireEqual(t, "dial count", f.getDialCount(), dialCount)
	})
}

func TestUnreadResponsesWithoutReservationAreBounded(t *testing.T) {
	const connectionCount, callCount, responseBytes = 8, 512, 16 << 10
	for _, isReserved := range []bool{false, true} {
		runSimulated(t, func(t *testing.T, f *fixture) {
			server, limits := f.startClientPort(ServerOptions{}, func(call *Call) {
				if call.AssignTenant(&call.GetTenant().Responses); isReserved {
					call.SetReservedBytes(responseBytes)
				}
				call.Reply(make(blob, responseBytes))
			})
			reader := f.newConnectedChannel(ChannelOptions{})
			for range connectionCount {
				_, err := dialRaw(t, f.client, serverAddress).Write(bytes.Repeat(encodeFrame(kindRequest, 0, 1, []byte("a")), callCount))
				requireError(t, err, nil)
				time.Sleep(time.Millisecond)
				requireError(t, <-startCall(t, reader, blob("b")), nil)
			}
			synctest.Wait()
			usedBytes := limits.Responses.Used()
			requireEqual(t, "bytes of the tenant that does not read", limits.GetTenant("a").Responses.Used(), usedBytes)
			requireEqual(t, "dial count", f.getDialCount(), connectionCount+1)
			if isReserved {
				requireEqual(t, "connection count", server.ConnectionCount(), connectionCount+1)
			} else if limitBytes := limits.Responses.Limit() / unreservedDivisor; usedBytes > limitBytes {
				t.Errorf("usedBytes=%d, expected at most %d", usedBytes, limitBytes)
			}
		})
	}
}
