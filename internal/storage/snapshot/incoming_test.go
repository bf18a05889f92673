package snapshot

import (
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/kiwave/kvgate/internal/wire"
)

func addIncomingTransfer(transfers *Transfers, transferID, shardID uint64) *incomingTransfer {
	first := &wire.SnapshotChunk{TransferId: transferID, State: &wire.ShardState{Shard: &wire.ShardDescriptor{ShardId: shardID}}}
	transfers.incoming[transferID] = &incomingTransfer{first: first, arrived: make(chan struct{}, 1)}
	return transfers.incoming[transferID]
}

func queueChunk(t *testing.T, transfers *Transfers, message *wire.SnapshotChunk, disconnected chan struct{}) incomingChunk {
	t.Helper()
	chunk := incomingChunk{message, make(chan error, 1)}
	if err := transfers.routeChunk(chunk, disconnected); err != nil {
		t.Fatal(err)
	}
	return chunk
}

func TestReorderedAndRepeatedMessagesAreTakenOnceInOrder(t *testing.T) {
	transfers, random := NewTransfers(Config{}, nil), rand.New(rand.NewPCG(1, 2))
	transfer := addIncomingTransfer(transfers, 0, 1)
	var chunks []incomingChunk
	for sequence := uint64(0); sequence < 1000; {
		base := sequence
		for _, offset := range random.Perm(maxQueuedCount) {
			chunks = append(chunks, queueChunk(t, transfers, &wire.SnapshotChunk{Sequence: base + uint64(offset%maxWindowCount)}, nil))
			for {
				chunk, err := transfers.takeChunk(transfer, sequence)
				if err != nil || chunk.SnapshotChunk != nil && chunk.Sequence != sequence {
					t.Fatalf("took chunk=%v with error=%v, expected sequence=%d", chunk.SnapshotChunk, err, sequence)
				}
				if chunk.SnapshotChunk == nil {
					break
				}
				chunk.result <- nil
				sequence++
			}
			for _, chunk := range chunks[max(len(chunks)-maxQueuedCount, 0):] {
				if isAnswered := len(chunk.result) == 1; isAnswered != (chunk.Sequence < sequence) {
					t.Fatalf("sequence=%d has isAnswered=%v while the receiver waits for sequence=%d", chunk.Sequence, isAnswered, sequence)
				}
			}
		}
	}
}

func TestMessageOutsideTheWindowEndsTheTransfer(t *testing.T) {
	const nextSequence = 10
	for _, message := range []*wire.SnapshotChunk{{Sequence: nextSequence + maxWindowCount}, {Sequence: nextSequence - 1, Last: true}} {
		transfers := NewTransfers(Config{}, nil)
		transfer := addIncomingTransfer(transfers, 0, 1)
		chunk := queueChunk(t, transfers, message, nil)
		if _, err := transfers.takeChunk(transfer, nextSequence); err == nil || len(chunk.result) > 0 {
			t.Errorf("message=%v was accepted, expected an error", message)
		}
	}
}

func TestNewTransferEvictsOnlyASuspendedOneOfItsShard(t *testing.T) {
	transfers, disconnected := NewTransfers(Config{}, nil), make(chan struct{})
	close(disconnected)
	suspended, otherShard := addIncomingTransfer(transfers, 1, 1), addIncomingTransfer(transfers, 2, 2)
	connected, writing := addIncomingTransfer(transfers, 3, 1), addIncomingTransfer(transfers, 4, 1)
	suspended.disconnected, otherShard.disconnected, writing.disconnected = disconnected, disconnected, disconnected
	suspended.isWaiting, otherShard.isWaiting, connected.isWaiting = true, true, true
	transfers.evictSuspendedLocked(1)
	if _, err := transfers.takeChunk(suspended, 1); !errors.Is(err, errTransferEnded) || len(transfers.incoming) != 3 {
		t.Errorf("error=%v and transfer_count=%d, expected %v and 3", err, len(transfers.incoming), errTransferEnded)
	}
}
