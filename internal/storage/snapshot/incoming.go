package snapshot

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/kiwave/kvgate/internal/wire"
)

const (
	// spaceCheckInterval is how often a waiting transfer checks that the disk can keep its files.
	spaceCheckInterval = 250 * time.Millisecond
	// maxQueuedCount leaves room for a window that is repeated on a new connection.
	maxQueuedCount = 2 * maxWindowCount
)

var (
	errNoFreeSlot    = fmt.Errorf("the receiver has %d transfers in progress", maxIncomingCount)
	errTransferEnded = errors.New("the transfer has ended")
)

type incomingChunk struct {
	*wire.SnapshotChunk
	// result has capacity 1.
	result chan error
}

// An incomingTransfer puts the messages of one transfer in order. Transfers.mutex guards it.
type incomingTransfer struct {
	first  *wire.SnapshotChunk
	queued []incomingChunk
	// arrived has capacity 1, and also signals an eviction.
	arrived chan struct{}
	// disconnected is closed with the connection of the latest message.
	disconnected <-chan struct{}
	// isWaiting means that the transfer's goroutine has nothing to write.
	isWaiting bool

	// The other fields belong to the transfer's goroutine. writtenBytes is uncompressed.
	isNewReplica bool
	writtenBytes int64
}

// isSuspended reports whether the transfer only waits for its sender to reconnect.
func (i *incomingTransfer) isSuspended() bool {
	select {
	case <-i.disconnected:
		return i.isWaiting
	default:
		return false
	}
}

func (i *incomingTransfer) notify() {
	select {
	case i.arrived <- struct{}{}:
	default:
	}
}

func (t *Transfers) routeChunk(chunk incomingChunk, disconnected <-chan struct{}) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	transfer := t.incoming[chunk.TransferId]
	if transfer == nil {
		if chunk.State.GetShard().GetHashRange() == nil {
			return errTransferEnded
		}
		t.evictSuspendedLocked(chunk.State.Shard.ShardId)
		if t.countRepairsLocked() >= maxIncomingCount || isMove(chunk.SnapshotChunk) && len(t.incoming) >= maxIncomingCount {
			return errNoFreeSlot
		}
		transfer = &incomingTransfer{first: chunk.SnapshotChunk, arrived: make(chan struct{}, 1)}
		t.incoming[chunk.TransferId] = transfer
		t.config.Scope.Spawn(func() { t.runIncomingTransfer(transfer) })
	}
	if len(transfer.queued) >= maxQueuedCount {
		return fmt.Errorf("%d earlier messages are unanswered", maxQueuedCount)
	}
	transfer.queued = append(transfer.queued, chunk)
	transfer.disconnected = disconnected
	transfer.isWaiting = false
	transfer.notify()
	return nil
}

func isMove(first *wire.SnapshotChunk) bool { return first.State.Shard.IsMoveTarget(first.ToReplicaId) }

func (t *Transfers) countRepairsLocked() (repairCount int) {
	for _, transfer := range t.incoming {
		if !isMove(transfer.first) {
			repairCount++
		}
	}
	return repairCount
}

func (t *Transfers) selectIncomingLimiter(transfer *incomingTransfer) *rate.Limiter {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if isMove(transfer.first) && t.countRepairsLocked() > 0 {
		return t.pacer.incomingYieldLimiter
	}
	return t.pacer.incomingLimiter
}

// evictSuspendedLocked ends the suspended transfers that a new one for shardID supersedes, or whose slot it needs.
func (t *Transfers) evictSuspendedLocked(shardID uint64) {
	for _, transfer := range t.incoming {
		if transfer.isSuspended() && transfer.first.State.Shard.ShardId == shardID {
			t.endIncomingLocked(transfer, errTransferEnded)
		}
	}
	for _, transfer := range t.incoming {
		if transfer.isSuspended() && len(t.incoming) >= maxIncomingCount {
			t.endIncomingLocked(transfer, errTransferEnded)
		}
	}
}

// endIncomingLocked frees the slot of transfer and answers its queued messages with result. It is idempotent.
func (t *Transfers) endIncomingLocked(transfer *incomingTransfer, result error) {
	if t.incoming[transfer.first.TransferId] == transfer {
		delete(t.incoming, transfer.first.TransferId)
	}
	for _, chunk := range transfer.queued {
		chunk.result <- result
	}
	transfer.queued = nil
	transfer.notify()
}

// waitForChunk returns the message with sequence, unless the transfer must give up its slot and its files first.
func (t *Transfers) waitForChunk(transfer *incomingTransfer, sequence uint64) (incomingChunk, error) {
	for timeout := time.After(chunkTimeout); ; {
		if chunk, err := t.takeChunk(transfer, sequence); err != nil || chunk.SnapshotChunk != nil {
			return chunk, err
		}
		select {
		case <-transfer.arrived:
		case <-time.After(spaceCheckInterval):
			if err := t.checkSpace(transfer, 0); err != nil {
				return incomingChunk{}, err
			}
		case <-timeout:
			return incomingChunk{}, fmt.Errorf("sequence=%d has not arrived within timeout=%s", sequence, chunkTimeout)
		case <-t.config.Scope.Done():
			return incomingChunk{}, errTransferEnded
		}
	}
}

// takeChunk returns the zero value if sequence has not arrived. It accepts the repetitions of earlier messages.
func (t *Transfers) takeChunk(transfer *incomingTransfer, sequence uint64) (next incomingChunk, err error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.incoming[transfer.first.TransferId] != transfer {
		return next, errTransferEnded
	}
	for _, chunk := range transfer.queued {
		// The sender takes the acceptance of its last message for the installation.
		if chunk.Sequence >= sequence+maxWindowCount || chunk.Last && chunk.Sequence < sequence {
			return next, fmt.Errorf("sequence=%d, expected %d to %d", chunk.Sequence, sequence, sequence+maxWindowCount-1)
		}
	}
	transfer.queued = slices.DeleteFunc(transfer.queued, func(chunk incomingChunk) bool {
		switch {
		case chunk.Sequence < sequence:
			chunk.result <- nil
		case chunk.Sequence == sequence && next.SnapshotChunk == nil:
			next = chunk
		default:
			return false
		}
		return true
	})
	transfer.isWaiting = next.SnapshotChunk == nil
	return next, nil
}
