package snapshot

import (
	"errors"
	"fmt"
	"syscall"
	"time"

	"github.com/kiwave/kvgate/internal/kv"
	"github.com/kiwave/kvgate/internal/storage/lifecycle"
	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

// spaceCheckInterval is how often a waiting transfer checks that the disk can keep its files.
const spaceCheckInterval = 250 * time.Millisecond

// storeErrorDuration is how long a file system error is reported. The retries of the senders renew it.
const storeErrorDuration = 30 * time.Second

// maxAssembledBytes is the limit of a chunk that is sent in one message.
const maxAssembledBytes = transport.MaxMessageBytes

var errNoFreeSlot = fmt.Errorf("the receiver has %d transfers in progress", maxIncomingCount)

type incomingChunk struct {
	*wire.SnapshotChunk
	// result has capacity 1.
	result chan error
	// disconnected is closed with the connection that carried the chunk.
	disconnected <-chan struct{}
}

// HandleChunk passes the chunk to its transfer's goroutine and returns that one's verdict.
func (t *Transfers) HandleChunk(call *transport.Call, chunk *wire.SnapshotChunk) *wire.AdminResponse {
	t.config.Peers.CloseIfMisrouted(call, chunk.Envelope.GetToNodeId())
	incoming := incomingChunk{chunk, make(chan error, 1), call.Context().Done()}
	err := t.routeChunk(incoming)
	if err == nil {
		select {
		case err = <-incoming.result:
		case <-call.Context().Done():
			err = call.Context().Err()
		case <-t.config.Scope.Done():
			err = lifecycle.ErrClosed
		}
	}
	if err != nil {
		code := wire.CodeUnavailable
		if errors.Is(err, errNoFreeSlot) {
			code = wire.CodeOverloaded
		}
		return wire.NewAdminFailure(code, "snapshot transfer_id=%016x: %v", chunk.TransferId, err)
	}
	return &wire.AdminResponse{}
}

func (t *Transfers) routeChunk(chunk incomingChunk) error {
	if !t.config.Peers.IsAddressedHere(chunk.Envelope) {
		return errors.New("it is addressed to another node")
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	chunks := t.incoming[chunk.TransferId]
	if chunks == nil {
		if chunk.State.GetShard().GetHashRange() == nil {
			return errors.New("the transfer has ended")
		}
		if len(t.incoming) >= maxIncomingCount {
			return errNoFreeSlot
		}
		chunks = make(chan incomingChunk, 1)
		t.incoming[chunk.TransferId] = chunks
		t.config.Scope.Spawn(func() { t.runIncomingTransfer(chunk.SnapshotChunk, chunks) })
	}
	select {
	case chunks <- chunk:
		return nil
	default:
		return errors.New("the previous chunk is unanswered")
	}
}

// runIncomingTransfer receives the chunks that start with first, and installs them.
func (t *Transfers) runIncomingTransfer(first *wire.SnapshotChunk, chunks <-chan incomingChunk) {
	defer func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		delete(t.incoming, first.TransferId)
		if len(chunks) > 0 {
			(<-chunks).result <- errors.New("the transfer has ended")
		}
	}()
	var receiver *kv.SnapshotReceiver
	err := t.runDiskStep(func() (err error) {
		receiver, err = t.config.Store.NewSnapshotReceiver(first.State)
		return err
	})
	if err != nil {
		if !errors.Is(err, kv.ErrRangeConflict) && t.GetStoreError() == "" {
			t.config.Logger.Warn("cannot receive a snapshot", "error", err)
		}
		t.observeReceiveError(err)
		(<-chunks).result <- err
		return
	}
	// Abort closes, and so syncs, the open table.
	defer func() { _ = t.runDiskStep(func() error { receiver.Abort(); return nil }) }()
	writeData := func(data []byte) error { return t.runDiskStep(func() error { return receiver.Write(data) }) }
	isNewReplica := !t.host.HasShardData(first.State.Shard.ShardId)
	var chunk incomingChunk
	// parts has the data of the continued messages since the last complete chunk.
	var parts []byte
	for sequence := uint64(0); ; sequence++ {
		var isReceived bool
		if chunk, isReceived = t.waitForChunk(chunks, chunk.disconnected, isNewReplica); !isReceived {
			return
		}
		switch err = t.host.CheckSpace(len(parts)+len(chunk.Data), isNewReplica); {
		case err != nil:
		case chunk.Sequence != sequence:
			err = fmt.Errorf("sequence=%d, expected %d", chunk.Sequence, sequence)
		case chunk.Last:
			if err = t.runDiskStep(receiver.Finish); err == nil {
				err = t.host.InstallSnapshot(first, receiver)
			}
		case len(parts) == 0 && !chunk.Continued:
			err = writeData(chunk.Data)
		case len(parts)+len(chunk.Data) > maxAssembledBytes:
			err = fmt.Errorf("the parts of a chunk exceed max_bytes=%d", maxAssembledBytes)
		case chunk.Continued:
			parts = append(parts, chunk.Data...)
		default:
			err, parts = writeData(append(parts, chunk.Data...)), nil
		}
		// A bad chunk or a full disk ends only the transfer. A failing disk would fail every retry too,
		// and a node without other replicas has no other write that would stop it.
		if errors.Is(err, syscall.EIO) {
			t.config.Scope.Fail(err)
		}
		if err != nil || chunk.Last {
			t.observeReceiveError(err)
		}
		chunk.result <- err
		if err != nil || chunk.Last {
			return
		}
	}
}

// runDiskStep counts step in overdueStepCount from chunkTimeout on, when its sender has given up. The node's stall
// detection does not cover a snapshot's files, and the senders' retries would take every slot and then seem only queued.
func (t *Transfers) runDiskStep(step func() error) error {
	timer := time.AfterFunc(chunkTimeout, func() { t.overdueStepCount.Add(1) })
	err := step()
	if !timer.Stop() {
		t.overdueStepCount.Add(-1)
	}
	return err
}

// observeReceiveError takes the result of an incoming transfer, which is nil for an installed snapshot.
func (t *Transfers) observeReceiveError(err error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if err == nil {
		t.storeError = ""
	} else if errno, found := errors.AsType[syscall.Errno](err); found {
		t.storeError, t.storeErrorAt = errno.Error(), time.Now()
	}
}

// GetStoreError returns the file system error of a recent incoming snapshot, or "" if there is none or a later one was installed.
// A write that hangs counts as an error until it ends.
func (t *Transfers) GetStoreError() string {
	if t.overdueStepCount.Load() > 0 {
		return fmt.Sprintf("a write has not finished within timeout=%s", chunkTimeout)
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if time.Since(t.storeErrorAt) >= storeErrorDuration {
		return ""
	}
	return t.storeError
}

// waitForChunk returns the next chunk, unless the transfer must give up its slot and its files first.
func (t *Transfers) waitForChunk(chunks <-chan incomingChunk, disconnected <-chan struct{}, isNewReplica bool) (chunk incomingChunk, isReceived bool) {
	for timeout := time.After(chunkTimeout); ; {
		select {
		case chunk = <-chunks:
			return chunk, true
		case <-time.After(spaceCheckInterval):
			if t.host.CheckSpace(0, isNewReplica) == nil {
				continue
			}
		case <-disconnected:
			// The sender starts a new transfer, which needs this one's slot.
		case <-timeout:
		case <-t.config.Scope.Done():
		}
		return chunk, false
	}
}
