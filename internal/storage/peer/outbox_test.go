package peer

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

func TestOnlyASingleMessageMakesABatchExceedAFrame(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var messages []*wire.PeerMessage
	for range 2000 {
		entry := &wire.LogEntry{Data: make([]byte, random.IntN(1<<random.IntN(18)))}
		messages = append(messages, &wire.PeerMessage{Raft: &wire.RaftMessage{Entries: []*wire.LogEntry{entry}}})
	}
	messages = append(messages, slices.Repeat([]*wire.PeerMessage{{ShardId: math.MaxUint64}}, 10_000)...)
	measureBatch := func(messages []*wire.PeerMessage) int {
		const id = math.MaxUint64
		envelope := &wire.Envelope{ClusterId: id, FromNodeId: id, FromIncarnation: id, ToNodeId: id}
		return (&wire.PeerBatch{Envelope: envelope, Sequence: id, Messages: messages}).SizeVT()
	}
	if sizeBytes := measureBatch(nil); sizeBytes > batchOverheadBytes {
		t.Fatalf("an empty batch has size_bytes=%d, expected at most %d", sizeBytes, batchOverheadBytes)
	}
	for len(messages) > 0 {
		count := countBatchMessages(messages)
		if sizeBytes := measureBatch(messages[:count]); count == 0 || count > 1 && sizeBytes > transport.MaxUnfragmentedBytes {
			t.Fatalf("a batch has message_count=%d and size_bytes=%d", count, sizeBytes)
		}
		if count < len(messages) && measureBatch(messages[:count+1]) < transport.MaxUnfragmentedBytes/2 {
			t.Fatalf("a batch ends at message_count=%d, although half a frame holds the next message too", count)
		}
		messages = messages[count:]
	}
}
