package transport

import (
	"io"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/quota"
)

func TestWaitForSlowReaderIsNoQueueDelay(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		const callCount = 200
		delays := make(chan time.Duration, callCount)
		f.startServer(func(call *Call) {
			delays <- time.Since(call.ReceivedAt)
			call.Reply(make(blob, maxFramePayloadBytes))
		}, ServerOptions{ResponsePool: quota.NewPool(testBudgetBytes)})
		conn := dialRaw(t, f.client, serverAddress)
		var frames []byte
		for callID := range uint64(callCount) {
			frames = append(frames, encodeFrame(kindRequest, 0, callID+1, nil)...)
		}
		_, err := conn.Write(frames)
		requireError(t, err, nil)
		time.Sleep(time.Second)
		if len(delays) == callCount {
			t.Fatal("the server did not stop reading")
		}
		_, err = io.CopyN(io.Discard, conn, callCount*(headerBytes+maxFramePayloadBytes))
		requireError(t, err, nil)
		for range callCount {
			requireEqual(t, "queue delay", <-delays, 0)
		}
	})
}
