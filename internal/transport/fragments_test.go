package transport

import (
	"context"
	"testing"
	"time"
)

const fragmentedBytes = 3 * maxFramePayloadBytes

func requireSmallEcho(t *testing.T, channel *Channel) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	requireError(t, callEcho(ctx, channel, newPayload(2, 16)), nil)
}

func TestSmallCallPassesHandlerOfLargeRequest(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		entered := make(chan struct{})
		f.startServer(func(call *Call) {
			if len(call.Payload) == fragmentedBytes {
				close(entered)
				time.Sleep(2 * time.Second)
			}
			echoPayload(call)
		}, ServerOptions{})
		channel := f.newConnectedChannel(ChannelOptions{})
		largeResult := startCall(t, channel, newPayload(1, fragmentedBytes))
		<-entered
		requireSmallEcho(t, channel)
		requireError(t, <-largeResult, nil)
	})
}

func TestSmallCallPassesCallbackOfLargeResponse(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		f.startServer(echoPayload, ServerOptions{})
		channel := f.newConnectedChannel(ChannelOptions{})
		largeResult := make(chan error)
		_, err := channel.Start(testMethod, newPayload(1, fragmentedBytes), func(_ []byte, err error) {
			largeResult <- err
			time.Sleep(2 * time.Second)
			close(largeResult)
		})
		requireError(t, err, nil)
		requireError(t, <-largeResult, nil)
		requireSmallEcho(t, channel)
		requireError(t, <-largeResult, nil)
	})
}
