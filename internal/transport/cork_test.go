package transport

import (
	"bytes"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kiwave/kvgate/internal/ledger"
	"github.com/kiwave/kvgate/internal/wire"
)

func TestCorkDefersWritesUntilTheFirstRelease(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		received := make(chan *Call, 8)
		f.startServer(func(call *Call) { received <- call }, ServerOptions{})
		cork := &Cork{}
		channel := f.newChannel(ChannelOptions{Cork: cork})
		channel.Connect()
		time.Sleep(time.Second)
		sendAndCount := func() int {
			requireError(t, channel.Send(wire.Method_METHOD_PROBE, blob{1}), nil)
			time.Sleep(time.Second)
			return len(received)
		}
		first, second := corkHolder{cork: cork}, corkHolder{cork: cork}
		first.hold()
		second.hold()
		requireEqual(t, "received_count under two holds", sendAndCount(), 0)
		first.release()
		time.Sleep(time.Second)
		requireEqual(t, "received_count after a release", sendAndCount(), 1)
		for range maxCorkedMessageCount {
			second.hold()
		}
		time.Sleep(time.Second)
		requireEqual(t, "received_count after the longest hold", len(received), 2)
		second.release()
		requireEqual(t, "received_count without a hold", sendAndCount(), 3)
	})
}

func TestReaderThatWaitsForItsBacklogHoldsNoCork(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		calls := make(chan *Call, 1)
		f.startServer(func(call *Call) {
			if len(call.Payload) > 0 {
				calls <- call
			} else {
				call.Reply(make(blob, 1<<20))
			}
		}, ServerOptions{ResponsePool: ledger.NewPool(8 << 20), Cork: &Cork{}})
		result := startCall(t, f.newChannel(ChannelOptions{}), blob{1})
		call := <-calls
		_, err := dialRaw(t, f.client, serverAddress).Write(bytes.Repeat(encodeFrame(kindRequest, 0, 1, nil), 100))
		requireError(t, err, nil)
		time.Sleep(time.Second)
		call.Reply(blob(call.Payload))
		time.Sleep(time.Second)
		synctest.Wait()
		requireEqual(t, "result_count", len(result), 1)
	})
}
