package peer

import (
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/wire"
)

func TestBatchesAreDeliveredInOrderAndOnlyFromTheCurrentProcess(t *testing.T) {
	runWithPeer(t, func(t *testing.T, f *fixture) {
		requireDelivery := func(incarnation, sequence uint64, expected bool) {
			t.Helper()
			batch, isDelivered := &wire.PeerBatch{Envelope: f.buildRemoteEnvelope(), Sequence: sequence, Messages: []*wire.PeerMessage{{}}}, false
			batch.Envelope.FromIncarnation = incarnation
			if f.set.ReceiveBatch(nil, batch, func(Message) { isDelivered = true }); isDelivered != expected {
				t.Errorf("incarnation=%d sequence=%d: is_delivered=%t, expected %t", incarnation, sequence, isDelivered, expected)
			}
		}
		requireDelivery(1, 5, true)
		requireDelivery(1, 5, false)
		requireDelivery(1, 4, false)
		f.remoteIncarnation.Store(2)
		requireDelivery(2, 1, false)
		f.runTicks(100 * time.Millisecond)
		requireDelivery(2, 2, true)
		requireDelivery(1, 6, false)
	})
}
